package io.stratagraph.runtime.process;

import io.stratagraph.runtime.net.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the syncs that the loops of a node start in one iteration as a batch, and completes them together. Loops that share a thread
 * then wake up once, and send their acknowledgements in the same frames. See journal/decisions/replication-cycle.md. Thread-safe.
 */
final class SyncBatcher {
    private static final class Sync {
        final NettyLoop loop;
        final Callable<Void> work;
        final CompletableFuture<Void> result = new CompletableFuture<>();

        @Nullable
        Throwable failure;

        Sync(NettyLoop loop, Callable<Void> work) {
            this.loop = loop;
            this.work = work;
        }

        void runWork() {
            try {
                work.call();
            } catch (Exception | Error e) {
                failure = e;
            }
        }

        void completeOnLoop() {
            Throwable error = failure;
            loop.execute(error == null ? () -> result.complete(null) : () -> result.completeExceptionally(error));
        }
    }

    private final Executor executor;
    private List<Sync> queuedSyncs = new ArrayList<>();

    /** {@code executor} must start each task at once. */
    SyncBatcher(Executor executor) {
        this.executor = executor;
    }

    /** Must be called on {@code loop}, on which the future completes. */
    CompletableFuture<Void> addSync(NettyLoop loop, Callable<Void> work) {
        Sync sync = new Sync(loop, work);
        synchronized (this) {
            queuedSyncs.add(sync);
        }
        loop.scheduleFlush(this::startBatch);
        return sync.result;
    }

    /** Each sync has its own thread. Running them in turn would save a wake-up, but lengthen each commit by two syncs. */
    private void startBatch() {
        List<Sync> batch = takeQueuedSyncs();
        AtomicInteger runningCount = new AtomicInteger(batch.size());
        for (Sync sync : batch) {
            executor.execute(() -> {
                sync.runWork();
                if (runningCount.decrementAndGet() == 0) {
                    batch.forEach(Sync::completeOnLoop);
                }
            });
        }
    }

    private synchronized List<Sync> takeQueuedSyncs() {
        List<Sync> batch = queuedSyncs;
        queuedSyncs = new ArrayList<>();
        return batch;
    }
}
