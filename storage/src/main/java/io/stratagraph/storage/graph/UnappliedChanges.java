package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.RowDelta;
import io.stratagraph.storage.format.StoredEntry;
import io.stratagraph.storage.format.VertexRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * {@link UnappliedWrite}s in stored form, with which one read returns what it would if they were applied now. Valid until the
 * next commit or change of the schema.
 */
final class UnappliedChanges {
    private record PropertyKey(ElementId vertex, String name) {}

    private final Map<PropertyKey, Version> highestVersions = new HashMap<>();

    /** {@link RowDelta}s by the key of their row. */
    private final List<StoredEntry> rowDeltas = new ArrayList<>();

    private final NavigableMap<byte[], byte @Nullable []> addedEdges = Overlay.create();

    private UnappliedChanges() {}

    /** Returns null unless each of {@code writes} sets a property or adds an edge, and needs no new name token. */
    static @Nullable UnappliedChanges encodeWrites(
            List<UnappliedWrite> writes, VertexTable vertices, EdgeTable edges, NameDictionary names) {
        UnappliedChanges changes = new UnappliedChanges();
        for (UnappliedWrite write : writes) {
            StoredEntry edge =
                    write.mutation() instanceof Mutation.AddEdge add ? edges.findEntry(add.half(), add.edge()) : null;
            if (edge != null) {
                changes.addedEdges.put(edge.key(), edge.value());
            } else if (write.mutation() instanceof Mutation.SetProperty set && names.mayBeStored(set.key())) {
                if (changes.isOverwritten(set, write.version())) {
                    continue;
                }
                ByteWriter delta = new ByteWriter();
                VertexRow.writeField(delta, names.encode(set.key()), write.version(), set.values());
                changes.rowDeltas.add(new StoredEntry(vertices.getKey(set.vertex()), delta.toByteArray()));
            } else {
                return null;
            }
        }
        return changes;
    }

    /** Returns {@code row} with the writes to {@code rowKey}. */
    Slice applyToRow(byte[] rowKey, Slice row) {
        Slice result = row;
        for (StoredEntry delta : rowDeltas) {
            if (!row.isEmpty() && Arrays.equals(delta.key(), rowKey)) {
                result = Slice.of(RowDelta.apply(result.toSharedArray(), delta.value()));
            }
        }
        return result;
    }

    /** Returns the edge halves that are added to {@code unitKey}. */
    Map<byte[], byte @Nullable []> getAddedEdges(byte[] unitKey) {
        KeyRange range = KeyRange.ofPrefix(unitKey);
        return addedEdges.subMap(range.fromKey(), range.toKey());
    }

    /** Records {@code version}, and returns whether a higher one of the same property has a delta. A hot vertex has many such writes. */
    private boolean isOverwritten(Mutation.SetProperty set, Version version) {
        return highestVersions
                        .merge(
                                new PropertyKey(set.vertex(), set.key()),
                                version,
                                BinaryOperator.maxBy(Comparator.naturalOrder()))
                        .compareTo(version)
                > 0;
    }
}
