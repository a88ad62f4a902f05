package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.TraverserBatch;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.read.Page;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves each row of a window to the items of its paged lists, in input order. It abandons a list once the row's group is
 * satisfied. Only a few lists read ahead, by one page each, so a window of supernodes neither floods storage nor fills the heap.
 */
final class PageOperator implements Operator {
    private static final int MAX_PENDING_PAGE_COUNT = 8;
    private static final int LONG_PAGE_SIZE = 32;

    private final Scope scope;
    private final TraverserBatch window;
    private final CompletableFuture<List<Page<Object>>> firstPages;
    private final LongConsumer itemCountListener;
    /** The reads of the successors of {@code pages}, by list index. */
    private final Map<Integer, CompletableFuture<Page<Object>>> nextPages = new HashMap<>();

    /** The current page of each list; empty until the first pages have arrived. */
    private List<Page<Object>> pages = List.of();

    private int listIndex;
    private int itemIndex;
    /** The lists before this index have been considered for reading ahead. */
    private int readAheadIndex;

    private long bufferedItemCount;
    private long reservedBytes;

    /**
     * Creates an operator for the same number of lists per row.
     *
     * @param itemCountListener takes the total size of the first pages
     */
    PageOperator(
            Scope scope,
            TraverserBatch window,
            CompletableFuture<List<Page<Object>>> firstPages,
            LongConsumer itemCountListener) {
        this.scope = scope;
        this.window = window;
        this.firstPages = scope.context.watchFuture(firstPages);
        this.itemCountListener = itemCountListener;
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        if (pages.isEmpty()) {
            if (!firstPages.isDone()) {
                return null;
            }
            acceptFirstPages();
        }
        if (listIndex == pages.size()) {
            return END;
        }
        TraverserBatch output = new TraverserBatch(Math.clamp(bufferedItemCount, 0, TraverserBatch.MAX_SIZE));
        boolean isWaiting = false;
        while (listIndex < pages.size() && !output.isFull() && !isWaiting) {
            isWaiting = !advanceList(demand, output);
        }
        bufferedItemCount -= output.size();
        scope.context.recordWork(output.size());
        if (listIndex == pages.size()) {
            scope.changeMemory(-reservedBytes);
        }
        return isWaiting && output.isEmpty() ? null : output;
    }

    private void acceptFirstPages() {
        pages = new ArrayList<>(firstPages.join());
        Set<Page<Object>> longPages = Collections.newSetFromMap(new IdentityHashMap<>(2));
        for (Page<Object> page : pages) {
            bufferedItemCount += page.items().size();
            // The rows at one vertex may share a page.
            boolean isCounted = page.items().size() >= LONG_PAGE_SIZE && !longPages.add(page);
            reservedBytes += isCounted ? 0 : AdjacencyReader.estimateBytes(page);
        }
        // A later page takes the place of the one before it.
        scope.changeMemory(reservedBytes);
        itemCountListener.accept(bufferedItemCount);
    }

    /** Emits from the current page and moves past it if it is exhausted. Returns false if the next page is pending. */
    private boolean advanceList(Demand demand, TraverserBatch output) {
        int row = getRow(listIndex);
        Page<Object> page = pages.get(listIndex);
        long rowCount = demand.getRowCount(window.getGroup(row));
        if (rowCount > 0) {
            List<Object> items = page.items();
            for (; itemIndex < items.size() && !output.isFull(); itemIndex++) {
                output.addMove(window, row, items.get(itemIndex));
            }
            // Before a limit, the next page is read only after the consumer has seen this one.
            if (page.hasNext() && (rowCount == PlanNode.UNBOUNDED || output.isEmpty())) {
                readAhead(demand);
            }
            if (itemIndex < items.size()) {
                return true;
            }
            if (page.hasNext()) {
                return takeNextPage();
            }
        }
        nextPages.remove(listIndex++);
        itemIndex = 0;
        return true;
    }

    private boolean takeNextPage() {
        CompletableFuture<Page<Object>> nextPage = nextPages.get(listIndex);
        if (nextPage == null || !nextPage.isDone()) {
            return false;
        }
        nextPages.remove(listIndex);
        pages.set(listIndex, nextPage.join());
        bufferedItemCount += pages.get(listIndex).items().size();
        itemIndex = 0;
        return true;
    }

    private void readAhead(Demand demand) {
        startRead(listIndex);
        int currentGroup = window.getGroup(getRow(listIndex));
        for (readAheadIndex = Math.max(readAheadIndex, listIndex + 1);
                readAheadIndex < pages.size() && nextPages.size() < MAX_PENDING_PAGE_COUNT;
                readAheadIndex++) {
            if (pages.get(readAheadIndex).hasNext() && !demand.isBounded(currentGroup)) {
                startRead(readAheadIndex);
            }
        }
    }

    private void startRead(int index) {
        if (!nextPages.containsKey(index)) {
            nextPages.put(index, scope.context.watchFuture(pages.get(index).readNext()));
        }
    }

    private int getRow(int index) {
        return pages.size() == window.size() ? index : index / (pages.size() / window.size());
    }
}
