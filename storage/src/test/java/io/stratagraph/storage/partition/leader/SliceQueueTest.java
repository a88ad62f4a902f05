package io.stratagraph.storage.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SliceQueueTest {
    private static final int SHORT_COUNT = SliceQueue.MAX_CONCURRENT_SLICE_COUNT;

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final SliceQueue queue = new SliceQueue(tasks::addLast);
    private final StringBuilder slices = new StringBuilder();

    @Test
    void runsLongJobsOneAfterAnother() {
        addJob('a', SHORT_COUNT + 3);
        addJob('b', SHORT_COUNT + 2);

        runTasks(Integer.MAX_VALUE);

        assertThat(slices).hasToString("ab".repeat(SHORT_COUNT) + "aaabb");
    }

    @Test
    void runsAShortJobBesideALongOne() {
        addJob('a', SHORT_COUNT + 4);
        runTasks(SHORT_COUNT + 1);
        addJob('b', 2);

        runTasks(Integer.MAX_VALUE);

        assertThat(slices).hasToString("a".repeat(SHORT_COUNT + 1) + "ababa");
    }

    private void addJob(char name, int sliceCount) {
        AtomicInteger remainingCount = new AtomicInteger(sliceCount);
        queue.addJob(() -> {
            slices.append(name);
            return remainingCount.decrementAndGet() > 0;
        });
    }

    private void runTasks(int maxCount) {
        for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
            tasks.removeFirst().run();
        }
    }
}
