package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Derives the changes of look-up keys from those of edges, during write-back. They take no space in the {@link ChangeLog}, and
 * removing an edge needs no search for parallel edges on the loop. Thread-safe.
 *
 * <p>Invariant: each outgoing half in a sorted list of the state store has its look-up key there. A reader {@linkplain
 * EdgeFormat#deriveLookupKeys derives} those of the edges in its overlay.
 */
record LookupKeyWriter(KeyValueReader disk, KeyLayout layout, EdgeFormat format) {
    /** {@code changes} are sorted and have distinct keys. The state store must have all earlier batches. */
    void writeTo(WriteBatch batch, List<Change> changes) {
        List<byte[]> liveKeys = new ArrayList<>();
        Map<byte[], List<byte[]>> deletedEdgesByLookupKey = new TreeMap<>(Arrays::compareUnsigned);
        for (Change change : changes) {
            if (change.getSpaceOrdinal(layout) == KeySpace.OUT_EDGE.ordinal()) {
                byte[] edgeKey = change.copyKey();
                byte[] lookupKey = format.getLookupKey(edgeKey);
                if (lookupKey != null && change.isDeletion()) {
                    deletedEdgesByLookupKey
                            .computeIfAbsent(lookupKey, _ -> new ArrayList<>(1))
                            .add(edgeKey);
                } else if (lookupKey != null) {
                    liveKeys.add(lookupKey);
                }
            }
        }
        for (byte[] lookupKey : liveKeys) {
            batch.put(lookupKey, Slice.EMPTY.array());
            deletedEdgesByLookupKey.remove(lookupKey);
        }
        deletedEdgesByLookupKey.forEach((lookupKey, deletedKeys) -> {
            if (!hasParallelEdge(deletedKeys)) {
                batch.delete(lookupKey);
            }
        });
    }

    /** Returns whether an edge other than the sorted {@code deletedKeys} is stored with their look-up key. */
    private boolean hasParallelEdge(List<byte[]> deletedKeys) {
        KeyRange range = KeyRange.ofPrefix(format.getParallelEdgePrefix(deletedKeys.getFirst()));
        try (KeyValueIterator stored = disk.scan(range.fromKey(), range.toKey())) {
            while (stored.next()) {
                if (Collections.binarySearch(deletedKeys, stored.getKey(), Arrays::compareUnsigned) < 0) {
                    return true;
                }
            }
            return false;
        }
    }
}
