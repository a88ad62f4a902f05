package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueReader;
import java.util.NavigableMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A key range of a {@link VersionedStore} at one timestamp, for one other thread: a snapshot of the state store, and the
 * changes that it lacks or must undo. The loop only captures references, and the reading thread visits the changes.
 *
 * @param unwrittenRows from {@link UnwrittenRows#copyRange}
 */
record StoreView(
        KeyValueReader disk,
        KeyLayout layout,
        ChangeChains chains,
        long writtenAddress,
        NavigableMap<byte[], byte @Nullable []> unwrittenRows,
        long timestamp) {
    /** Returns the value of {@code key}, which is empty if the key is absent. */
    byte[] getValue(byte[] key) {
        return getValue(createOverlay(KeyRange.ofKey(key)), key);
    }

    /** Iterates over {@code range} in ascending order, and consults only the buckets that it passes. */
    EntryCursor scan(KeyRange range) {
        return scan(range, VersionedStore.ALL_LABELS);
    }

    /** Like the other overload; see {@link LabelKeys#scanStored} for {@code vertexLabels}. */
    EntryCursor scan(KeyRange range, byte[][] vertexLabels) {
        return new OverlayCursor(
                new LabelKeys(disk, layout).scanStored(range, vertexLabels),
                streamOverlays(range)
                        .flatMap(overlay -> overlay.entrySet().stream())
                        .iterator(),
                false);
    }

    /** Returns what turns {@code range} of {@link #disk} into the state at {@link #timestamp}. */
    NavigableMap<byte[], byte @Nullable []> createOverlay(KeyRange range) {
        NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
        streamOverlays(range).forEach(overlay::putAll);
        return overlay;
    }

    private Stream<NavigableMap<byte[], byte @Nullable []>> streamOverlays(KeyRange range) {
        return IntStream.rangeClosed(layout.getBucket(range.fromKey()), layout.getBucket(range.toKey()))
                .filter(bucket ->
                        chains.hasChangeFrom(bucket, writtenAddress) || chains.getMaxTimestamp(bucket) > timestamp)
                .mapToObj(bucket -> createOverlay(bucket, range));
    }

    private NavigableMap<byte[], byte @Nullable []> createOverlay(int bucket, KeyRange range) {
        NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
        Overlay.redo(overlay, chains.findChangesFrom(bucket, writtenAddress, range));
        overlay.replaceAll(unwrittenRows::getOrDefault);
        overlay.putAll(Overlay.undo(
                chains.findChangesAfter(bucket, timestamp, range), timestamp, key -> getValue(overlay, key)));
        return overlay;
    }

    private byte[] getValue(NavigableMap<byte[], byte @Nullable []> overlay, byte[] key) {
        return Slice.emptyIfNull(overlay.containsKey(key) ? overlay.get(key) : disk.get(key));
    }
}
