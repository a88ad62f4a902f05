package io.stratagraph.storage.graph;

import io.stratagraph.model.Slots;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.audit.GraphAuditMethods.LabelBalance;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link GraphAuditMethods.ScanLabelBalances}. It reads the state store without the changes in memory, since the invariant of
 * {@link LabelWriter} holds for every batch. Each element adds the hashes of what it should cause, and each stored key subtracts its own.
 */
final class LabelAuditReader {
    private static final int MAX_PAGE_ENTRIES = 16_384;

    /** In the order of the pages. */
    private static final List<KeySpace> SPACES =
            List.of(KeySpace.METADATA, KeySpace.VERTEX, KeySpace.OUT_EDGE, KeySpace.VERTEX_BY_LABEL);

    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final StoredMetadata metadata;
    private final LabelKeys labelKeys;
    private final GraphScanner scanner;

    LabelAuditReader(KeyValueReader disk, KeyLayout layout, NameDictionary names) {
        this.disk = disk;
        this.layout = layout;
        this.metadata = new StoredMetadata(layout);
        this.labelKeys = new LabelKeys(disk, layout);
        this.scanner = new GraphScanner(layout, names, labelKeys::scanStored, MAX_PAGE_ENTRIES);
    }

    Records readPage(byte @Nullable [] cursor) {
        KeySpace space = cursor == null ? SPACES.getFirst() : KeySpace.fromOrdinal(layout.getSpaceOrdinal(cursor));
        byte[] firstUncountedKey = metadata.readFirstUncountedKey(disk);
        long[] balances = new long[LabelBalance.values().length];
        byte[] nextKey = scanner.scanPage(space, cursor, MAX_PAGE_ENTRIES, (key, value) -> {
                    if (space == KeySpace.METADATA) {
                        subtractCount(key, value, balances);
                    } else if (space == KeySpace.VERTEX_BY_LABEL) {
                        balances[LabelBalance.LABEL_KEYS.ordinal()] -= hashKey(key);
                    } else if (Arrays.compareUnsigned(key, firstUncountedKey) < 0) {
                        addElement(space, key, value, balances);
                    }
                })
                .cursor();
        int nextIndex = SPACES.indexOf(space) + 1;
        return Records.ofFingerprints(
                balances,
                nextKey != null || nextIndex == SPACES.size() ? nextKey : layout.getFirstKey(SPACES.get(nextIndex)));
    }

    private void addElement(KeySpace space, byte[] key, byte[] value, long[] balances) {
        boolean isVertex = space == KeySpace.VERTEX;
        byte[] label =
                isVertex ? LabelWriter.copyLabel(value, 0) : LabelWriter.copyLabel(key, layout.getUnitLength(key));
        balances[getCountIndex(space)] += hashKey(metadata.getLabelCountKey(space, label))
                + hashKey(metadata.getLabelCountKey(space, LabelWriter.ANY_LABEL));
        if (isVertex) {
            balances[LabelBalance.LABEL_KEYS.ordinal()] += hashKey(labelKeys.getLabelKey(label, key));
        }
    }

    private void subtractCount(byte[] key, byte[] value, long[] balances) {
        for (KeySpace space : LabelWriter.COUNTED_SPACES) {
            if (KeyLayout.startsWith(key, metadata.getLabelCountKey(space, LabelWriter.ANY_LABEL))) {
                balances[getCountIndex(space)] -= StoredMetadata.LABEL_COUNT_CODEC.fromBytes(value) * hashKey(key);
            }
        }
    }

    private static int getCountIndex(KeySpace space) {
        return (space == KeySpace.VERTEX ? LabelBalance.VERTEX_COUNTS : LabelBalance.EDGE_COUNTS).ordinal();
    }

    private static long hashKey(byte[] key) {
        return Slots.hash(key, 0, key.length);
    }
}
