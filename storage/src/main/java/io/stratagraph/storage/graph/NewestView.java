package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.runtime.KeyValueReader;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Looks up many edge keys in the newest state. It is valid until the next write of an edge half.
 *
 * <p>All unwritten changes of a vertex are in one {@link ChangeLog} bucket, which a single look-up traverses in full. After
 * {@link #MAX_TRAVERSAL_COUNT} look-ups, the view sorts each bucket once instead, so the total cost is not quadratic.
 */
final class NewestView {
    /** Sorting a bucket costs as much as several traversals. */
    private static final int MAX_TRAVERSAL_COUNT = 16;

    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final ChangeLog log;
    private final long writtenAddress;
    private final Map<Integer, NavigableMap<byte[], byte @Nullable []>> overlaysByBucket = new HashMap<>();
    private int lookupCount;

    NewestView(KeyValueReader disk, KeyLayout layout, ChangeLog log, long writtenAddress) {
        this.disk = disk;
        this.layout = layout;
        this.log = log;
        this.writtenAddress = writtenAddress;
    }

    boolean containsKey(byte[] key) {
        NavigableMap<byte[], byte @Nullable []> overlay = getOverlay(key, KeyLayout.getSuccessor(key));
        return (overlay.isEmpty() ? disk.get(key) : overlay.get(key)) != null;
    }

    /** {@code keyPrefix} starts with a whole group key. */
    boolean containsPrefix(byte[] keyPrefix) {
        byte[] endKey = KeyPrefixes.getPrefixEnd(keyPrefix);
        try (EntryCursor cursor = new OverlayCursor(
                EntryCursor.of(disk.scan(keyPrefix, endKey)),
                getOverlay(keyPrefix, endKey).entrySet().iterator(),
                false)) {
            return cursor.next();
        }
    }

    private NavigableMap<byte[], byte @Nullable []> getOverlay(byte[] fromKey, byte[] toKey) {
        int bucket = layout.getBucket(fromKey);
        if (++lookupCount <= MAX_TRAVERSAL_COUNT) {
            return createOverlay(bucket, fromKey, toKey);
        }
        KeySpace space = KeySpace.values()[layout.getSpaceOrdinal(fromKey)];
        return overlaysByBucket
                .computeIfAbsent(bucket, _ -> createOverlay(bucket, layout.getFirstKey(space), layout.getEndKey(space)))
                .subMap(fromKey, true, toKey, false);
    }

    private NavigableMap<byte[], byte @Nullable []> createOverlay(int bucket, byte[] fromKey, byte[] toKey) {
        NavigableMap<byte[], byte @Nullable []> overlay = Overlay.create();
        Overlay.redo(overlay, log.findChangesFrom(bucket, writtenAddress, new KeyRange(fromKey, toKey)));
        return overlay;
    }
}
