package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link GraphSnapshot} as the mutations that create its graph in an empty partition, which derives all other keys itself. */
public final class CopyReader {
    /** The key spaces in the order of the pages. */
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.VERTEX, KeySpace.OUT_EDGE, KeySpace.IN_EDGE, KeySpace.CLAIM);

    /** {@code byteCount} is about the encoded size of {@code mutations}. */
    public record Page(List<Mutation> mutations, long byteCount) {}

    private final GraphScanner scanner;
    private final KeyLayout layout;
    private final EdgeFormat edgeFormat;
    private final List<ElementId> markedIds;
    private int spaceIndex;
    private byte @Nullable [] cursor;

    CopyReader(GraphScanner scanner, KeyLayout layout, NameDictionary names, List<ElementId> markedIds) {
        this.scanner = scanner;
        this.layout = layout;
        this.edgeFormat = new EdgeFormat(layout, names);
        this.markedIds = markedIds;
    }

    /** Returns the next page, which may be empty. Any thread may call it, one at a time, until {@link #isFinished}. */
    public Page readPage(int maxEntryCount) {
        KeySpace space = SPACES.get(spaceIndex);
        List<Mutation> mutations = new ArrayList<>();
        GraphScanner.Page page = scanner.scanPage(
                space, cursor, maxEntryCount, (key, value) -> mutations.add(decodeEntry(space, key, value)));
        cursor = page.cursor();
        if (cursor == null && ++spaceIndex == SPACES.size()) {
            markedIds.forEach(id -> mutations.add(new Mutation.MarkVertex(id, false)));
        }
        return new Page(mutations, page.byteCount());
    }

    public boolean isFinished() {
        return spaceIndex == SPACES.size();
    }

    /** Returns the share of the keys that was read, as if each key space had the same number. */
    public int getPercent() {
        long hash = cursor == null ? 0 : Integer.toUnsignedLong((int) layout.getHeader(cursor));
        return (int) ((100L * spaceIndex + ((100 * hash) >>> Integer.SIZE)) / SPACES.size());
    }

    private Mutation decodeEntry(KeySpace space, byte[] key, byte[] value) {
        if (space == KeySpace.VERTEX) {
            return new Mutation.CreateVertex(scanner.decodeVertex(key, value, null));
        }
        if (space != KeySpace.CLAIM) {
            return new Mutation.AddEdge(edgeFormat.getHalf(key), edgeFormat.decode(key, value));
        }
        ByteReader reader = new ByteReader(value);
        long expiryTimestamp = reader.readVarLong();
        return new Mutation.PutClaim(
                ClaimKey.CODEC.decode(layout.readOwner(key)),
                reader.readRaw(reader.getRemaining()),
                expiryTimestamp,
                true);
    }
}
