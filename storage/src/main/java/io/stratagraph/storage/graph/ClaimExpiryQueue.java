package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The keys of {@link KeySpace#CLAIM_EXPIRY}, of which the first are kept in memory, so that expiring claims reads no disk.
 *
 * <p>Invariant: {@link #keys} are exactly the newest keys below {@link #endKey}.
 */
final class ClaimExpiryQueue {
    private static final int MAX_EXPIRED_PER_CALL = 4096;

    /** Enough for two calls of {@link #removeExpired} in one log entry. */
    private static final int LOADED_KEY_COUNT = 2 * MAX_EXPIRED_PER_CALL;

    private final VersionedStore store;
    private final KeyLayout layout;
    private final byte[] spaceEndKey;
    private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);

    /** Whether each key that changed during {@link #load} exists. */
    private final Map<byte[], Boolean> concurrentChanges = new TreeMap<>(Arrays::compareUnsigned);

    private byte[] endKey;
    private @Nullable CompletableFuture<Void> load;

    ClaimExpiryQueue(VersionedStore store, KeyLayout layout) {
        this.store = store;
        this.layout = layout;
        this.spaceEndKey = layout.getEndKey(KeySpace.CLAIM_EXPIRY);
        this.endKey = layout.getFirstKey(KeySpace.CLAIM_EXPIRY);
    }

    /** Adds or removes the key of a claim, unless {@code expiryTimestamp} is 0. */
    void update(ClaimKey claim, long expiryTimestamp, boolean exists) {
        if (expiryTimestamp != 0) {
            write(createKey(expiryTimestamp, claim.getBytes()), exists);
        }
    }

    boolean mayHaveExpired(long timestamp) {
        return isBefore(keys.isEmpty() ? endKey : keys.first(), timestamp);
    }

    /** Returns null if {@link #removeExpired} needs no disk read, or else a future after which to ask again. */
    @Nullable
    CompletableFuture<Void> loadExpired(long timestamp) {
        if (keys.size() >= LOADED_KEY_COUNT || !isBefore(endKey, timestamp)) {
            return null;
        }
        if (load == null) {
            KeyRange range = new KeyRange(endKey, spaceEndKey);
            load = store.scanAsync(range, Long.MAX_VALUE, WorkClass.COMMIT, null, view -> readKeys(view, range))
                    .handle((loadedKeys, error) -> {
                        load = null;
                        if (error == null && Arrays.equals(endKey, range.fromKey())) {
                            addLoadedKeys(loadedKeys);
                            concurrentChanges.forEach(this::updateLoadedKeys);
                        }
                        concurrentChanges.clear();
                        return null;
                    });
        }
        return load;
    }

    /** Removes the keys of a bounded number of the claims that expire below {@code timestamp}, and returns those claims. */
    List<ClaimKey> removeExpired(long timestamp) {
        if (keys.size() < MAX_EXPIRED_PER_CALL && isBefore(endKey, timestamp)) {
            addLoadedKeys(readKeys(store.createBlockingView(), new KeyRange(endKey, spaceEndKey)));
        }
        List<ClaimKey> claims = new ArrayList<>();
        while (claims.size() < MAX_EXPIRED_PER_CALL && !keys.isEmpty() && isBefore(keys.first(), timestamp)) {
            byte[] key = keys.first();
            claims.add(new ClaimKey(Arrays.copyOfRange(key, layout.getOwnerOffset() + Integer.BYTES, key.length)));
            write(key, false);
        }
        return claims;
    }

    private void write(byte[] key, boolean exists) {
        store.writeUnversioned(key, exists ? Slice.EMPTY.array() : null);
        updateLoadedKeys(key, exists);
        if (load != null) {
            concurrentChanges.put(key, exists);
        } else if (keys.size() > 2 * LOADED_KEY_COUNT) {
            endKey = keys.removeLast();
        }
    }

    private void updateLoadedKeys(byte[] key, boolean exists) {
        if (!exists) {
            keys.remove(key);
        } else if (Arrays.compareUnsigned(key, endKey) < 0) {
            keys.add(key);
        }
    }

    private void addLoadedKeys(List<byte[]> loadedKeys) {
        keys.addAll(loadedKeys);
        endKey = loadedKeys.size() < LOADED_KEY_COUNT ? spaceEndKey : KeyLayout.getSuccessor(loadedKeys.getLast());
    }

    private static List<byte[]> readKeys(StoreView view, KeyRange range) {
        List<byte[]> loadedKeys = new ArrayList<>();
        try (EntryCursor cursor = view.scan(range)) {
            while (loadedKeys.size() < LOADED_KEY_COUNT && cursor.next()) {
                loadedKeys.add(cursor.getKey());
            }
        }
        return loadedKeys;
    }

    private boolean isBefore(byte[] key, long timestamp) {
        return Arrays.compareUnsigned(key, createKey(timestamp, Slice.EMPTY.array())) < 0;
    }

    private byte[] createKey(long expiryTimestamp, byte[] claimBytes) {
        ByteWriter writer = new ByteWriter();
        layout.startKey(writer, KeySpace.CLAIM_EXPIRY);
        writer.truncate(writer.getSize() - Integer.BYTES);
        writer.writeLong(expiryTimestamp);
        writer.writeRaw(claimBytes);
        return writer.toByteArray();
    }
}
