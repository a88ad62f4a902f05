package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Derives the changes of look-up keys from those of edges, during write-back. They take no space in the {@link UndoLog}, and
 * removing an edge needs no search for parallel edges on the loop. Thread-safe.
 *
 * <p>Invariant: each outgoing half in a sorted list of the state store has its look-up key there. A reader {@linkplain
 * EdgeFormat#deriveLookupKeys derives} those of the edges in its overlay.
 */
record LookupKeyWriter(KeyValueReader disk, KeyLayout layout, EdgeFormat format) {
    /** {@code changes} are sorted and have distinct keys. The state store must have all earlier batches. */
    void writeTo(WriteBatch batch, List<Change> changes) {
        List<byte[]> liveKeys = new ArrayList<>();
        Map<ByteBuffer, List<byte[]>> deletedEdgesByLookupKey = new LinkedHashMap<>();
        for (Change change : changes) {
            if (change.getSpaceOrdinal(layout) == KeySpace.OUT_EDGE.ordinal()) {
                byte[] edgeKey = change.copyKey();
                byte[] lookupKey = format.getLookupKey(edgeKey);
                if (lookupKey != null && change.isDeletion()) {
                    deletedEdgesByLookupKey
                            .computeIfAbsent(ByteBuffer.wrap(lookupKey), _ -> new ArrayList<>(1))
                            .add(edgeKey);
                } else if (lookupKey != null) {
                    liveKeys.add(lookupKey);
                }
            }
        }
        for (byte[] lookupKey : liveKeys) {
            batch.put(lookupKey, Slice.EMPTY.array());
        }
        if (!deletedEdgesByLookupKey.isEmpty()) {
            liveKeys.forEach(lookupKey -> deletedEdgesByLookupKey.remove(ByteBuffer.wrap(lookupKey)));
            deleteUnusedKeys(batch, deletedEdgesByLookupKey);
        }
    }

    /** Deletes each look-up key that no stored edge but its deleted ones has. These are in key order, so adjacent ones need no seek. */
    private void deleteUnusedKeys(WriteBatch batch, Map<ByteBuffer, List<byte[]>> deletedEdgesByLookupKey) {
        try (KeyValueIterator stored = disk.scanPrefixes()) {
            byte[] storedKey = null;
            for (List<byte[]> deletedKeys : deletedEdgesByLookupKey.values()) {
                byte[] parallelPrefix = format.getParallelEdgePrefix(deletedKeys.getFirst());
                if (storedKey == null || !KeyLayout.startsWith(storedKey, parallelPrefix)) {
                    stored.seek(parallelPrefix);
                    storedKey = stored.next() ? stored.getKey() : null;
                }
                while (storedKey != null
                        && Collections.binarySearch(deletedKeys, storedKey, Arrays::compareUnsigned) >= 0) {
                    storedKey = stored.next() ? stored.getKey() : null;
                }
                if (storedKey == null || !KeyLayout.startsWith(storedKey, parallelPrefix)) {
                    batch.delete(Objects.requireNonNull(format.getLookupKey(deletedKeys.getFirst())));
                }
            }
        }
    }
}
