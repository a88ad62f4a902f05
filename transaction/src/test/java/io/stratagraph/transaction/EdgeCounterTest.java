package io.stratagraph.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.transaction.read.Page;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EdgeCounterTest {
    private final Deque<Runnable> openReads = new ArrayDeque<>();

    @Test
    void countsAllPagesWithFewOpenReads() {
        CompletableFuture<long[]> counts = new EdgeCounter(IntStream.rangeClosed(1, 100)
                        .mapToObj(this::createPages)
                        .toList())
                .countEdges();

        while (!openReads.isEmpty()) {
            assertThat(counts).isNotDone();
            assertThat(openReads).hasSizeLessThanOrEqualTo(EdgeCounter.MAX_OPEN_READ_COUNT);
            openReads.removeFirst().run();
        }

        assertThat(counts.resultNow())
                .containsExactly(LongStream.rangeClosed(1, 100)
                        .map(pageCount -> 3 * pageCount)
                        .toArray());
    }

    private Page<Integer> createPages(int pageCount) {
        return pageCount == 1
                ? Page.ofLast(List.of(3))
                : new Page<>(List.of(3), () -> {
                    CompletableFuture<Page<Integer>> next = new CompletableFuture<>();
                    openReads.addLast(() -> next.complete(createPages(pageCount - 1)));
                    return next;
                });
    }
}
