package io.stratagraph.query.execution;

import io.stratagraph.model.IdList;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.transaction.read.NeighborLists;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves each row of a window to its neighbors, in input order, from one column of ids to another. */
final class NeighborOperator implements Operator {
    private final Scope scope;
    private final TraverserBatch window;

    /** Each has one list per row. A row moves to its list in the first, and then to that in the second. */
    private final NeighborLists firstLists;

    private final @Nullable NeighborLists secondLists;
    private final int listCount;

    /** Whether the ids of {@code firstLists} are the output as they are, and fit one batch. */
    private final boolean isContiguous;

    /** The ids of the lists from {@code listIndex} on, without the first {@code itemIndex}. */
    private int remainingCount;

    private int listIndex;
    private int itemIndex;
    private long reservedBytes;

    private NeighborOperator(
            Scope scope, TraverserBatch window, NeighborLists firstLists, @Nullable NeighborLists secondLists) {
        this.scope = scope;
        this.window = window;
        this.firstLists = firstLists;
        this.secondLists = secondLists;
        this.listCount = secondLists == null ? window.size() : 2 * window.size();
        boolean isInOrder = secondLists == null;
        for (int row = 0; row < window.size(); row++) {
            isInOrder &= firstLists.getStart(row) == remainingCount;
            remainingCount += firstLists.getEnd(row) - firstLists.getStart(row);
            remainingCount += secondLists == null ? 0 : secondLists.getEnd(row) - secondLists.getStart(row);
        }
        this.isContiguous =
                isInOrder && remainingCount == firstLists.getIds().size() && remainingCount <= TraverserBatch.MAX_SIZE;
    }

    /** Returns null if the rows have paths, or if the results of a read are not whole lists of neighbors. */
    static @Nullable NeighborOperator tryCreate(
            Scope scope, TraverserBatch window, List<?> firstPages, @Nullable List<?> secondPages) {
        return !window.hasPaths() && isWhole(firstPages) && (secondPages == null || isWhole(secondPages))
                ? new NeighborOperator(scope, window, (NeighborLists) firstPages, (NeighborLists) secondPages)
                : null;
    }

    private static boolean isWhole(List<?> pages) {
        return pages instanceof NeighborLists lists && !lists.hasSuccessors();
    }

    int getRemainingCount() {
        return remainingCount;
    }

    @Override
    public TraverserBatch poll(Demand demand) {
        if (remainingCount == 0) {
            return END;
        }
        if (isContiguous && window.hasOnlyValues() && !demand.isSatisfied(0)) {
            scope.context.recordWork(remainingCount);
            remainingCount = 0;
            return TraverserBatch.ofIds(firstLists.getIds());
        }
        int capacity = Math.min(remainingCount, TraverserBatch.MAX_SIZE);
        IdList ids = new IdList(capacity);
        int[] sourceRows = window.hasOnlyValues() ? null : new int[capacity];
        boolean isSatisfied = sourceRows == null && demand.isSatisfied(0);
        while (listIndex < listCount && ids.size() < capacity) {
            int row = secondLists == null ? listIndex : listIndex / 2;
            NeighborLists lists = secondLists == null || listIndex % 2 == 0 ? firstLists : secondLists;
            int start = lists.getStart(row) + itemIndex;
            int end = lists.getEnd(row);
            if (sourceRows == null ? !isSatisfied : !demand.isSatisfied(window.getInvocation(row))) {
                end = Math.min(end, start + capacity - ids.size());
                if (sourceRows != null) {
                    Arrays.fill(sourceRows, ids.size(), ids.size() + end - start, row);
                }
                ids.addIds(lists.getIds(), start, end);
            }
            remainingCount -= end - start;
            itemIndex = end < lists.getEnd(row) ? itemIndex + end - start : 0;
            listIndex += itemIndex == 0 ? 1 : 0;
        }
        chargeLists();
        scope.context.recordWork(ids.size());
        return window.moveToIds(ids, sourceRows);
    }

    /** The lists are charged only while they outlast a call of {@link #poll}. */
    private void chargeLists() {
        long byteCount = remainingCount == 0
                ? 0
                : firstLists.getIds().estimateBytes()
                        + (secondLists == null ? 0 : secondLists.getIds().estimateBytes());
        if (byteCount != reservedBytes) {
            scope.changeMemory(byteCount - reservedBytes);
            reservedBytes = byteCount;
        }
    }
}
