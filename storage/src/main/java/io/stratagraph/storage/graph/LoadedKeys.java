package io.stratagraph.storage.graph;

import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.RowStub;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads keys of a {@link GraphStore} off the loop, and keeps their newest values in memory until it is closed. */
public final class LoadedKeys implements AutoCloseable {
    private final UnitLoads loads;
    private final List<UnitLoad> heldLoads = new ArrayList<>();
    private CompletableFuture<Void> future = CompletableFuture.completedFuture(null);
    private int pendingCount;

    /** May add keys once the earlier ones are loaded. */
    private @Nullable Runnable nextStage;

    LoadedKeys(UnitLoads loads) {
        this.loads = loads;
    }

    /** Completes on the loop when all keys are in memory, which they may already be. Fails only if the state store does. */
    public CompletableFuture<Void> getFuture() {
        return future;
    }

    /** Returns whether a loaded row is too large for the cache, so that only its length and label are in memory. */
    public boolean hasLargeRows() {
        return !findStubKeys().isEmpty();
    }

    @Override
    public void close() {
        nextStage = null;
        heldLoads.forEach(loads::release);
        heldLoads.clear();
    }

    void addKey(UnitKind kind, byte[] key, WorkClass workClass) {
        addKey(kind, key, VersionedStore.ALL_LABELS, workClass);
    }

    /** {@code labels} are the encoded labels that will be read from a head. */
    void addKey(UnitKind kind, byte[] key, byte[][] labels, WorkClass workClass) {
        UnitLoad load = loads.acquire(kind, key, labels, workClass);
        heldLoads.add(load);
        if (load.value == null) {
            load.waiters.add(this);
            pendingCount++;
            if (future.isDone()) {
                future = new CompletableFuture<>();
            }
        }
    }

    /** Runs {@code stage} when the keys so far are loaded, and makes the future wait for the keys that it adds. */
    void continueWith(Runnable stage) {
        if (pendingCount == 0) {
            stage.run();
        } else {
            nextStage = stage;
        }
    }

    /** Returns the keys of the loaded rows that are only {@link RowStub}s. */
    List<byte[]> findStubKeys() {
        List<byte[]> keys = new ArrayList<>();
        for (UnitLoad load : heldLoads) {
            if (load.value != null && load.layout.isVertexKey(load.key) && RowStub.isMarked(Slice.of(load.value))) {
                keys.add(load.key);
            }
        }
        return keys;
    }

    void onLoadFinished(@Nullable Throwable failure) {
        pendingCount--;
        if (failure != null) {
            future.completeExceptionally(failure);
        }
        Runnable stage = nextStage;
        if (pendingCount == 0 && stage != null && !future.isDone()) {
            nextStage = null;
            stage.run();
        }
        if (pendingCount == 0) {
            future.complete(null);
        }
    }
}
