package io.stratagraph.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkSchedulerTest {
    private static final long TASK_NANOS = 100_000;

    private long nowNanos;
    private final WorkScheduler scheduler = new WorkScheduler(() -> nowNanos, task -> {
        nowNanos += TASK_NANOS;
        task.run();
    });
    private final List<WorkClass> executed = new ArrayList<>();

    @Test
    void runsClassesInOrderOfUrgency() {
        List.of(WorkClass.values()).reversed().forEach(this::addTask);
        runIteration();
        assertThat(executed).containsExactly(WorkClass.values());
        assertThat(scheduler.isEmpty()).isTrue();
    }

    @Test
    void givesEveryClassAShareOfABoundedIterationUnderOverload() {
        for (int index = 0; index < 1000; index++) {
            List.of(WorkClass.values()).forEach(this::addTask);
        }
        runIteration();
        assertThat(executed).contains(WorkClass.values()).isSorted();
        assertThat(nowNanos).isLessThan(8_000_000);
        assertThat(scheduler.getQueueDelayNanos(WorkClass.SHORT_READ)).isEqualTo(nowNanos);
    }

    @ParameterizedTest
    @CsvSource({"0, 10, 40", "100, 40, 10"})
    void prefersOlderCommitsUnlessConsensusIsLate(long delayMillis, int consensusCount, int commitCount) {
        IntStream.range(0, 100).forEach(_ -> addTask(WorkClass.COMMIT));
        nowNanos += TASK_NANOS;
        IntStream.range(0, 100).forEach(_ -> addTask(WorkClass.CONSENSUS));
        nowNanos += TimeUnit.MILLISECONDS.toNanos(delayMillis);

        runIteration();

        assertThat(Collections.frequency(executed, WorkClass.CONSENSUS)).isEqualTo(consensusCount);
        assertThat(Collections.frequency(executed, WorkClass.COMMIT)).isEqualTo(commitCount);
    }

    private void addTask(WorkClass workClass) {
        scheduler.addTask(workClass, () -> executed.add(workClass));
    }

    private void runIteration() {
        scheduler.runForegroundTasks();
        scheduler.runBackgroundTasks();
    }
}
