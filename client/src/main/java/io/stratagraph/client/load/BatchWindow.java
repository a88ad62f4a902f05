package io.stratagraph.client.load;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the batches in flight, and adapts that bound to the cluster: it grows while batches are fast, and shrinks when
 * one is slow. A batch that queues for seconds is taken for abandoned, and its resends would add to the overload.
 * Thread-safe.
 */
final class BatchWindow {
    static final int INITIAL_SIZE = 8;

    /** The latency limit of a small batch. That of a large one grows with its rows, as storage's timeouts do. */
    static final long BASE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long LIMIT_NANOS_PER_ROW = TimeUnit.MICROSECONDS.toNanos(250);

    private final int maxSize;
    private int size;
    private int inFlightCount;

    /** The batches that were in flight when the window last shrank say nothing about its new size. */
    private int ignoredCount;

    private int fastCount;

    BatchWindow(int maxSize) {
        this.maxSize = maxSize;
        this.size = Math.min(INITIAL_SIZE, maxSize);
    }

    synchronized void acquire() throws InterruptedException {
        while (inFlightCount >= size) {
            wait();
        }
        inFlightCount++;
    }

    /** Ends a batch that took {@code latencyNanos}, resends included. */
    synchronized void release(int rowCount, long latencyNanos) {
        long limitNanos = Math.max(BASE_LIMIT_NANOS, rowCount * LIMIT_NANOS_PER_ROW);
        inFlightCount--;
        if (ignoredCount > 0) {
            ignoredCount--;
        } else if (latencyNanos > limitNanos) {
            size = Math.max(Math.min(2, maxSize), size - Math.ceilDiv(size, 4));
            ignoredCount = inFlightCount;
        } else if (latencyNanos < limitNanos / 2 && ++fastCount % 4 == 0) {
            size = Math.min(maxSize, size + 1);
        }
        notifyAll();
    }

    synchronized void awaitIdle() throws InterruptedException {
        while (inFlightCount > 0) {
            wait();
        }
    }

    synchronized int getSize() {
        return size;
    }
}
