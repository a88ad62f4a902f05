package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A key range of a {@link VersionedStore} at one timestamp, for one other thread: a snapshot of the state store, and the
 * changes that it lacks or must undo. The loop only captures references, and the reading thread visits the changes.
 *
 * @param unwrittenRows from {@link UnwrittenRows#copyRange}
 * @param maxChangeCount the limit of {@link ChangeChains#findPositions} for each bucket
 */
record StoreView(
        KeyValueReader disk,
        KeyLayout layout,
        ChangeChains chains,
        long writtenAddress,
        NavigableMap<byte[], byte @Nullable []> unwrittenRows,
        long timestamp,
        int maxChangeCount) {

    StoreView(
            KeyValueReader disk,
            KeyLayout layout,
            ChangeChains chains,
            long writtenAddress,
            NavigableMap<byte[], byte @Nullable []> unwrittenRows,
            long timestamp) {
        this(disk, layout, chains, writtenAddress, unwrittenRows, timestamp, Integer.MAX_VALUE);
    }

    StoreView limitChanges(int maxCount) {
        return new StoreView(disk, layout, chains, writtenAddress, unwrittenRows, timestamp, maxCount);
    }

    /** Returns the value of {@code key}, which is empty if the key is absent. */
    byte[] getValue(byte[] key) {
        Iterator<Map.Entry<byte[], byte @Nullable []>> entries = iterateOverlay(KeyRange.ofKey(key));
        return Slice.emptyIfNull(entries.hasNext() ? entries.next().getValue() : disk.get(key));
    }

    /** Iterates over {@code range} in ascending order, and consults only the buckets that it passes. */
    EntryCursor scan(KeyRange range) {
        return scan(range, VersionedStore.ALL_LABELS);
    }

    /** Like the other overload; see {@link LabelKeys#scanStored} for {@code vertexLabels}. */
    EntryCursor scan(KeyRange range, byte[][] vertexLabels) {
        return new OverlayCursor(
                new LabelKeys(disk, layout).scanStored(range, vertexLabels), iterateOverlay(range), false);
    }

    /** Returns {@link LabelKeys#readEdgeCount} at {@link #timestamp}. It reads one stored key for each change that {@link #disk} lacks or must undo. */
    @Nullable
    Long countEdges(byte[][] labels) {
        Long storedCount = new LabelKeys(disk, layout).readEdgeCount(labels);
        if (storedCount == null) {
            return null;
        }
        long count = storedCount;
        Iterator<Map.Entry<byte[], byte @Nullable []>> changes =
                iterateOverlay(KeyRange.ofSpace(layout, KeySpace.OUT_EDGE));
        while (changes.hasNext()) {
            Map.Entry<byte[], byte @Nullable []> change = changes.next();
            byte[] key = change.getKey();
            if (NameDictionary.isAcceptedAt(key, layout.getUnitLength(key), labels)) {
                count += (change.getValue() == null ? 0 : 1) - (disk.get(key) == null ? 0 : 1);
            }
        }
        return count;
    }

    /** Returns what turns {@code range} of {@link #disk} into the state at {@link #timestamp}. */
    NavigableMap<byte[], byte @Nullable []> createOverlay(KeyRange range) {
        NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
        iterateOverlay(range).forEachRemaining(entry -> overlay.put(entry.getKey(), entry.getValue()));
        return overlay;
    }

    /** Like {@link #createOverlay} without the copy, for a {@code range} within one unit. */
    OverlayEntries openUnitOverlay(KeyRange range) {
        return openOverlay(layout.getBucket(range.fromKey()), range);
    }

    private OverlayEntries openOverlay(int bucket, KeyRange range) {
        return new LazyOverlay(this, chains.findPositions(bucket, writtenAddress, timestamp, range, maxChangeCount));
    }

    private Iterator<Map.Entry<byte[], byte @Nullable []>> iterateOverlay(KeyRange range) {
        int lastBucket = layout.getBucket(range.toKey());
        return new Iterator<>() {
            private int nextBucket = layout.getBucket(range.fromKey());
            private Iterator<Map.Entry<byte[], byte @Nullable []>> entries = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                for (; !entries.hasNext() && nextBucket <= lastBucket; nextBucket++) {
                    if (chains.hasChangeFrom(nextBucket, writtenAddress)
                            || chains.getMaxTimestamp(nextBucket) > timestamp) {
                        entries = openOverlay(nextBucket, range).iterateRange(range, false);
                    }
                }
                return entries.hasNext();
            }

            @Override
            public Map.Entry<byte[], byte @Nullable []> next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return entries.next();
            }
        };
    }
}
