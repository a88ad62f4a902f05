package io.stratagraph.front.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeQueryQueueTest {
    private final MemoryPool pool = new MemoryPool(1 << 30);
    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final LargeQueryQueue queue = new LargeQueryQueue(loopTasks::add);
    private final StringBuilder sliceOrder = new StringBuilder();

    @ParameterizedTest
    @CsvSource({"1, ababababababababab", "4194304, aaaaaaabaabbbbbbbb"})
    void finishesLargeQueriesInSequenceWithoutStarvation(long reservedBytes, String expectedOrder) {
        for (char name = 'a'; name <= 'b'; name++) {
            RequestContext request = new RequestContext(pool, WorkClass.BACKGROUND, 0);
            request.reserveMemory(reservedBytes);
            submitSlices(request, name, 9);
        }
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }
        assertThat(sliceOrder).hasToString(expectedOrder);
    }

    private void submitSlices(RequestContext request, char name, int sliceCount) {
        queue.submitTask(request, () -> {
            sliceOrder.append(name);
            request.recordWork(1);
            if (sliceCount > 1) {
                submitSlices(request, name, sliceCount - 1);
            }
        });
    }
}
