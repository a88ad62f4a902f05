package io.stratagraph.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    private void addTask(WorkClass workClass) {
        scheduler.addTask(workClass, () -> executed.add(workClass));
    }

    private void runIteration() {
        scheduler.runForegroundTasks();
        scheduler.runBackgroundTasks();
    }
}
