package io.stratagraph.query.fallback.structure;

import java.util.concurrent.Semaphore;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalInterruptedException;

/**
 * Limits the heavy fallback queries of one lane: {@link #MAX_HEAVY_COUNT} are in progress, and they take turns on one core.
 * Virtual threads are not time-sliced, so without turns they would occupy every core. Thread-safe.
 */
public final class WorkThrottle {
    static final int MAX_HEAVY_COUNT = 4;

    private final Semaphore heavySlots = new Semaphore(MAX_HEAVY_COUNT, true);
    private final Semaphore processor = new Semaphore(1, true);

    /** A long preparation cannot take turns. Concurrent ones would occupy every core, and all end after their timeouts. */
    private final Semaphore preparation = new Semaphore(1, true);

    /** {@code demotionListener} runs on the query's thread when it becomes heavy. */
    public Permit createPermit(Runnable demotionListener) {
        return new Permit(demotionListener);
    }

    private static void acquire(Semaphore semaphore) {
        try {
            semaphore.acquire();
        } catch (InterruptedException e) {
            throw new TraversalInterruptedException();
        }
    }

    /** What one query holds. Confined to its thread. */
    public final class Permit implements AutoCloseable {
        private final Runnable demotionListener;
        private boolean isHeavy;

        /** Implies {@code isHeavy}. */
        private boolean hasProcessor;

        private boolean isPreparing;

        private Permit(Runnable demotionListener) {
            this.demotionListener = demotionListener;
        }

        boolean isHeavy() {
            return isHeavy;
        }

        /** Marks the query as heavy, and blocks until its next turn. */
        void yieldProcessor() {
            releaseProcessor();
            if (!isHeavy) {
                demotionListener.run();
                acquire(heavySlots);
                isHeavy = true;
            }
            acquireProcessor();
        }

        /** Blocks until no other query of the lane is in a long preparation. This one's ends when it next waits or yields. */
        void startLongPreparation() {
            releaseProcessor();
            acquire(preparation);
            isPreparing = true;
            acquireProcessor();
        }

        void releaseProcessor() {
            if (isPreparing) {
                isPreparing = false;
                preparation.release();
            }
            if (hasProcessor) {
                hasProcessor = false;
                processor.release();
            }
        }

        void acquireProcessor() {
            if (isHeavy) {
                acquire(processor);
                hasProcessor = true;
            }
        }

        @Override
        public void close() {
            releaseProcessor();
            if (isHeavy) {
                isHeavy = false;
                heavySlots.release();
            }
        }
    }
}
