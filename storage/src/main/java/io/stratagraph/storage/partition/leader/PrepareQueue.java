package io.stratagraph.storage.partition.leader;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds a leader's small prepares until Raft is about to replicate, which their commands would wait for anyway. Validating them in a row
 * takes less CPU time, and their keys are locked for less time. See journal/decisions/replication-cycle.md.
 */
final class PrepareQueue {
    /** A longer run would delay the replication, and gain little. */
    private static final int MAX_QUEUED_COUNT = 32;

    /** A held prepare that needs the disk misses one replication. After each load, this many prepares are therefore not held. */
    private static final int UNHELD_COUNT_PER_LOAD = 32;

    private static final int MAX_HELD_BYTES = 1 << 10;

    private final Consumer<Runnable> replicationHook;
    private final Queue<PrepareLoader> loaders = new ArrayDeque<>();
    private int unheldCount;
    private boolean isScheduled;

    /** {@code replicationHook} runs a task before the next replication. */
    PrepareQueue(Consumer<Runnable> replicationHook) {
        this.replicationHook = replicationHook;
    }

    /** Starts {@code loader} after those that were added before it. */
    void addLoader(PrepareLoader loader, int byteCount) {
        loaders.add(loader);
        if (unheldCount > 0 || byteCount > MAX_HELD_BYTES || loaders.size() == MAX_QUEUED_COUNT) {
            startLoaders();
        } else if (!isScheduled) {
            isScheduled = true;
            replicationHook.accept(() -> {
                isScheduled = false;
                startLoaders();
            });
        }
    }

    /** Drops the held prepares. */
    void clear() {
        loaders.clear();
    }

    private void startLoaders() {
        for (PrepareLoader loader; (loader = loaders.poll()) != null; ) {
            loader.start();
            unheldCount = loader.isLoading() ? UNHELD_COUNT_PER_LOAD : Math.max(0, unheldCount - 1);
        }
    }
}
