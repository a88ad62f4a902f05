package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the groups that the requests of one loop iteration will read, as one batch. Probing the cache for all of them
 * overlaps the memory latency of their entries. The missing ones are then loaded together on a background thread,
 * because handing work to another thread and back costs more than a look-up.
 */
final class GroupLoader {
    /** A load of this many groups takes no further requests, so that a large request does not delay small ones. */
    private static final int FULL_LOAD_SIZE = 64;

    /** A caller that waits for the groups from the previous waiter's {@code endIndex} to its own. */
    private record Waiter(CompletableFuture<Void> loaded, int endIndex) {}

    /** The requested groups, each as its {@link KeyLayout#getHeader} and its {@link ElementId} or {@link ClaimKey}. */
    private static final class Batch {
        final LongArrayList headers = new LongArrayList(64);
        final List<Object> owners = new ArrayList<>(64);
        final List<Waiter> waiters = new ArrayList<>(32);
    }

    private final EventLoop loop;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final GroupCache cache;
    private final VersionedStore store;

    private Batch batch = new Batch();

    GroupLoader(EventLoop loop, KeyValueReader disk, KeyLayout layout, GroupCache cache, VersionedStore store) {
        this.loop = loop;
        this.disk = disk;
        this.layout = layout;
        this.cache = cache;
        this.store = store;
    }

    /** Requests the group of an {@link ElementId} or a {@link ClaimKey}. */
    void request(KeySpace space, Object owner) {
        batch.headers.add(getHeader(space, owner));
        batch.owners.add(owner);
    }

    void requestAll(ReadOperation operation) {
        KeySpace space = getSpace(operation);
        operation.getKeys().forEach(key -> request(space, key));
    }

    /**
     * Completes when the groups requested since the last call are cached: at the end of this iteration if none is
     * missing. Returns null if there were none. A failure surfaces when the group is read.
     */
    @Nullable
    CompletableFuture<Void> loadRequested() {
        if (batch.owners.size() == (batch.waiters.isEmpty() ? 0 : batch.waiters.getLast().endIndex)) {
            return null;
        }
        if (batch.waiters.isEmpty()) {
            loop.runBeforeFlush(this::finishBatch);
        }
        batch.waiters.add(new Waiter(new CompletableFuture<>(), batch.owners.size()));
        return batch.waiters.getLast().loaded;
    }

    private void finishBatch() {
        Batch finished = batch;
        batch = new Batch();
        long[] addresses = new long[finished.headers.size()];
        cache.probe(finished.headers.elements(), addresses.length, addresses);
        List<byte[]> missingKeys = new ArrayList<>();
        List<Waiter> blockedWaiters = new ArrayList<>();
        int index = 0;
        for (Waiter waiter : finished.waiters) {
            int earlierMissCount = missingKeys.size();
            for (; index < waiter.endIndex; index++) {
                if (addresses[index] == ReadCache.ABSENT) {
                    missingKeys.add(getGroupKey(finished.headers.getLong(index), finished.owners.get(index)));
                }
            }
            if (missingKeys.size() == earlierMissCount) {
                waiter.loaded.complete(null);
                continue;
            }
            blockedWaiters.add(waiter);
            if (missingKeys.size() >= FULL_LOAD_SIZE) {
                loadInBackground(missingKeys, blockedWaiters);
                missingKeys = new ArrayList<>();
                blockedWaiters = new ArrayList<>();
            }
        }
        if (!blockedWaiters.isEmpty()) {
            loadInBackground(missingKeys, blockedWaiters);
        }
    }

    private void loadInBackground(List<byte[]> keys, List<Waiter> waiters) {
        long loadAddress = store.getWrittenAddress();
        loop.runInBackground(
                        () -> keys.stream().map(key -> cache.load(disk, key)).toList())
                .thenAccept(values -> {
                    for (int index = 0; index < keys.size(); index++) {
                        store.countMiss(keys.get(index), values.get(index));
                        store.offerLoadedGroup(keys.get(index), values.get(index), loadAddress);
                    }
                })
                .whenComplete((_, _) -> waiters.forEach(waiter -> waiter.loaded.complete(null)));
    }

    private byte[] getGroupKey(long header, Object owner) {
        return owner instanceof ClaimKey claim
                ? layout.getClaimKey(claim)
                : layout.getGroupKey(KeySpace.fromOrdinal((int) (header >>> Integer.SIZE)), (ElementId) owner);
    }

    private static KeySpace getSpace(ReadOperation operation) {
        if (operation instanceof ReadOperation.Adjacency read) {
            return KeySpace.of(read.query().direction());
        }
        return operation instanceof ReadOperation.Claims ? KeySpace.CLAIM : KeySpace.VERTEX;
    }

    /** The hash code of either kind of owner is the hash in its group key. */
    private static long getHeader(KeySpace space, Object owner) {
        return KeyLayout.getHeader(space.ordinal(), owner.hashCode());
    }
}
