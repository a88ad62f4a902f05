package io.stratagraph.query.fallback.structure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class WorkThrottleTest {
    @Test
    void runsOneLongPreparationAtATimeAmongHeavyQueries() throws Exception {
        WorkThrottle throttle = new WorkThrottle();
        AtomicInteger startedCount = new AtomicInteger();
        AtomicInteger preparingCount = new AtomicInteger();
        Callable<Void> query = () -> {
            try (WorkThrottle.Permit permit = throttle.createPermit(() -> {})) {
                for (int turn = startedCount.incrementAndGet() % 3; turn >= 0; turn--) {
                    permit.startLongPreparation();
                    assertThat(preparingCount.incrementAndGet()).isOne();
                    LockSupport.parkNanos(100_000);
                    preparingCount.decrementAndGet();
                    if (turn > 0) {
                        permit.yieldProcessor();
                    }
                }
            }
            return null;
        };

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> result : threads.invokeAll(Collections.nCopies(20, query))) {
                result.get();
            }
        }
    }

    @Test
    void finishesEveryHeavyQueryWithOneRunningAndFewInProgress() throws Exception {
        WorkThrottle throttle = new WorkThrottle();
        AtomicInteger startedCount = new AtomicInteger();
        AtomicInteger runningCount = new AtomicInteger();
        Callable<Void> query = () -> {
            try (WorkThrottle.Permit permit = throttle.createPermit(() -> {})) {
                permit.yieldProcessor();
                assertThat(startedCount.incrementAndGet()).isLessThanOrEqualTo(WorkThrottle.MAX_HEAVY_COUNT);
                for (int turn = 0; turn < 20; turn++) {
                    assertThat(runningCount.incrementAndGet()).isOne();
                    LockSupport.parkNanos(10_000);
                    runningCount.decrementAndGet();
                    permit.yieldProcessor();
                }
                startedCount.decrementAndGet();
            }
            return null;
        };

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> result : threads.invokeAll(Collections.nCopies(20, query))) {
                result.get();
            }
        }
    }
}
