package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Loads groups that are missing from the cache on a background thread. The misses of one loop iteration share a batch,
 * because handing work to another thread and back costs more than a look-up.
 */
final class GroupLoader {
    /** A batch of this size starts at once, so that a large request does not delay later small ones. */
    private static final int FULL_BATCH_SIZE = 64;

    private final EventLoop loop;
    private final KeyValueReader disk;
    private final KeyLayout layout;
    private final GroupCache cache;
    private final VersionedStore store;
    private final ByteWriter keyWriter = new ByteWriter();
    private List<byte[]> missingKeys = new ArrayList<>();
    private List<CompletableFuture<Void>> waiters = new ArrayList<>();
    /** The first keys of {@link #missingKeys}, for which {@link #waiters} wait. */
    private int awaitedKeyCount;

    GroupLoader(EventLoop loop, KeyValueReader disk, KeyLayout layout, GroupCache cache, VersionedStore store) {
        this.loop = loop;
        this.disk = disk;
        this.layout = layout;
        this.cache = cache;
        this.store = store;
    }

    void request(KeySpace space, ElementId vertex) {
        layout.writeGroupKey(keyWriter, space, vertex);
        request(Slice.of(keyWriter));
    }

    void request(ClaimKey claim) {
        request(Slice.of(layout.getClaimKey(claim)));
    }

    /**
     * Completes when the groups requested since the last call are loaded. Returns null if all were cached. A failure
     * surfaces when the group is read.
     */
    @Nullable
    CompletableFuture<Void> loadRequested() {
        if (missingKeys.size() == awaitedKeyCount) {
            return null;
        }
        if (awaitedKeyCount == 0) {
            loop.runBeforeFlush(this::startBatch);
        }
        awaitedKeyCount = missingKeys.size();
        // The dependents of one future run in reverse order; each caller has its own, so that they run in order.
        CompletableFuture<Void> loaded = new CompletableFuture<>();
        waiters.add(loaded);
        if (awaitedKeyCount >= FULL_BATCH_SIZE) {
            startBatch();
        }
        return loaded;
    }

    private void startBatch() {
        if (waiters.isEmpty()) {
            return;
        }
        List<byte[]> keys = missingKeys;
        List<CompletableFuture<Void>> batchWaiters = waiters;
        missingKeys = new ArrayList<>();
        waiters = new ArrayList<>();
        awaitedKeyCount = 0;
        store.countPrefetchedMisses(keys.size());
        long loadAddress = store.getWrittenAddress();
        loop.runInBackground(
                        () -> keys.stream().map(key -> cache.load(disk, key)).toList())
                .thenAccept(values -> {
                    for (int index = 0; index < keys.size(); index++) {
                        store.offerLoadedGroup(keys.get(index), values.get(index), loadAddress);
                    }
                })
                .whenComplete((_, _) -> batchWaiters.forEach(waiter -> waiter.complete(null)));
    }

    private void request(Slice groupKey) {
        if (!cache.contains(groupKey)) {
            missingKeys.add(groupKey.toByteArray());
        }
    }
}
