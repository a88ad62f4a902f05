package io.stratagraph.transaction;

import io.stratagraph.transaction.read.Page;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Adds up the counts in the pages of each vertex of a frontier. It continues only a few long lists at a time. */
final class EdgeCounter {
    static final int MAX_OPEN_READ_COUNT = 16;

    private record UnfinishedList(int vertexIndex, Page<Integer> lastPage) {}

    private final CompletableFuture<long[]> result = new CompletableFuture<>();
    private final Deque<UnfinishedList> unfinishedLists = new ArrayDeque<>();
    private final long[] counts;
    private int openReadCount;

    EdgeCounter(List<Page<Integer>> firstPages) {
        counts = new long[firstPages.size()];
        for (int index = 0; index < counts.length; index++) {
            addPage(index, firstPages.get(index));
        }
    }

    /** Reads the remaining pages, and returns the count of each vertex or the first failure. */
    CompletableFuture<long[]> countEdges() {
        while (!unfinishedLists.isEmpty() && openReadCount < MAX_OPEN_READ_COUNT && !result.isDone()) {
            UnfinishedList list = unfinishedLists.removeFirst();
            openReadCount++;
            list.lastPage.readNext().whenComplete((page, error) -> {
                openReadCount--;
                if (error == null) {
                    addPage(list.vertexIndex, page);
                    countEdges();
                } else {
                    result.completeExceptionally(error);
                }
            });
        }
        if (openReadCount == 0) {
            result.complete(counts);
        }
        return result;
    }

    private void addPage(int vertexIndex, Page<Integer> page) {
        for (int count : page.items()) {
            counts[vertexIndex] += count;
        }
        if (page.hasNext()) {
            unfinishedLists.addLast(new UnfinishedList(vertexIndex, page));
        }
    }
}
