package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.transaction.read.Page;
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
 * Moves each row of a window to the items of its paged lists, in input order. It abandons a list once the row's invocation is
 * satisfied. Only a few lists read ahead, by one page each, so a window of supernodes neither floods storage nor fills the heap.
 */
final class PageOperator implements Operator {
    private static final int MAX_PENDING_PAGE_COUNT = 8;
    private static final int LONG_PAGE_SIZE = 32;

    /** The assumed number of items after a first page that is not the last. */
    private static final int UNFINISHED_LIST_SIZE = 1024;

    private final Scope scope;
    private final TraverserBatch window;
    private final CompletableFuture<List<Page<Object>>> firstPages;
    private final LongConsumer itemCountListener;
    /** The reads of the next pages, by list index. */
    private Map<Integer, CompletableFuture<Page<Object>>> nextPages = Map.of();

    /** The first page of each list; empty until they have arrived. */
    private List<Page<Object>> pages = List.of();
    /** The page of the current list, unless that is its first. */
    private @Nullable Page<Object> laterPage;

    private int listIndex;
    private int itemIndex;
    /** The lists before this index have been considered for reading ahead. */
    private int readAheadIndex;

    private long bufferedItemCount;
    private long reservedBytes;

    /**
     * Creates an operator for the same number of lists per row.
     *
     * @param itemCountListener takes an estimate of the total size of the lists, from their first pages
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
        pages = firstPages.join();
        Set<Page<Object>> longPages = null;
        long unfinishedCount = 0;
        for (Page<Object> page : pages) {
            int itemCount = page.items().size();
            bufferedItemCount += itemCount;
            unfinishedCount += page.hasNext() ? 1 : 0;
            // The rows at one vertex may share a page.
            boolean isCounted = false;
            if (itemCount >= LONG_PAGE_SIZE && pages.size() > 1) {
                longPages = longPages == null ? Collections.newSetFromMap(new IdentityHashMap<>()) : longPages;
                isCounted = !longPages.add(page);
            }
            reservedBytes += isCounted ? 0 : AdjacencyReader.estimateBytes(page);
        }

        scope.changeMemory(reservedBytes);
        itemCountListener.accept(bufferedItemCount + unfinishedCount * UNFINISHED_LIST_SIZE);
    }

    /** Emits from the current page and moves past it if it is exhausted. Returns false if the next page is pending. */
    private boolean advanceList(Demand demand, TraverserBatch output) {
        int row = getRow(listIndex);
        Page<Object> page = getPage(listIndex);
        long rowCount = demand.getRowCount(window.getInvocation(row));
        if (rowCount > 0) {
            List<Object> items = page.items();
            int itemCount = items.size();
            int end = Math.min(itemCount, itemIndex + TraverserBatch.MAX_SIZE - output.size());
            output.addMoves(window, row, items, itemIndex, end);
            itemIndex = end;
            // Before a limit, the next page is read only after the consumer has seen this one.
            if (page.hasNext() && (rowCount == PlanNode.UNBOUNDED || output.isEmpty())) {
                readAhead(demand);
            }
            if (itemIndex < itemCount) {
                return true;
            }
            if (page.hasNext()) {
                return takeNextPage();
            }
        }
        if (!nextPages.isEmpty()) {
            nextPages.remove(listIndex);
        }
        listIndex++;
        setLaterPage(null);
        itemIndex = 0;
        return true;
    }

    private boolean takeNextPage() {
        CompletableFuture<Page<Object>> nextPage = nextPages.get(listIndex);
        if (nextPage == null || !nextPage.isDone()) {
            return false;
        }
        nextPages.remove(listIndex);
        setLaterPage(nextPage.join());
        bufferedItemCount += nextPage.join().items().size();
        itemIndex = 0;
        return true;
    }

    private void readAhead(Demand demand) {
        startRead(listIndex);
        int currentInvocation = window.getInvocation(getRow(listIndex));
        for (readAheadIndex = Math.max(readAheadIndex, listIndex + 1);
                readAheadIndex < pages.size() && nextPages.size() < MAX_PENDING_PAGE_COUNT;
                readAheadIndex++) {
            Page<Object> page = pages.get(readAheadIndex);
            int invocation = window.getInvocation(getRow(readAheadIndex));
            boolean isNeeded = !demand.isBounded(invocation)
                    || (invocation != currentInvocation && page.items().isEmpty() && !demand.isSatisfied(invocation));
            if (page.hasNext() && isNeeded) {
                startRead(readAheadIndex);
            }
        }
    }

    private void startRead(int index) {
        if (!nextPages.containsKey(index)) {
            nextPages = nextPages.isEmpty() ? new HashMap<>() : nextPages;
            nextPages.put(index, scope.context.watchFuture(getPage(index).readNext()));
        }
    }

    private Page<Object> getPage(int index) {
        return (index == listIndex && laterPage != null) ? laterPage : pages.get(index);
    }

    private void setLaterPage(@Nullable Page<Object> page) {
        if (page != null || laterPage != null) {
            scope.changeMemory((page == null ? 0 : AdjacencyReader.estimateBytes(page))
                    - (laterPage == null ? 0 : AdjacencyReader.estimateBytes(laterPage)));
            laterPage = page;
        }
    }

    private int getRow(int index) {
        return pages.size() == window.size() ? index : index / (pages.size() / window.size());
    }
}
