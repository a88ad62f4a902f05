package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.value.EvaluationException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a step without state on one window of its input after another. It skips the rows of satisfied invocations, and before
 * a limit it starts with a small window, so that it can stop early.
 *
 * <p>Lazy evaluation never processes a row past a limit. So if a window fails before a limit, its rows are processed
 * again one at a time, and the error counts only if the consumer asks for the failing row.
 */
final class WindowOperator implements Operator {
    private static final int WINDOW_GROWTH = 4;

    /** Unless the whole step may stop early, its first window only serves to learn how large its results are. */
    private static final int UNBOUNDED_WINDOW_GROWTH = 16;

    /** The first window waits for no more rows than this, so that results start to stream early. */
    private static final int FIRST_JOINED_ROW_COUNT = 512;

    /** What a step does with one window. */
    @FunctionalInterface
    interface Step {
        /** Starts the step on the non-empty {@code window}, and returns its output. */
        Operator openWindow(TraverserBatch window);

        /** Returns the size of the first window if the consumer needs about {@code rowCount} rows. */
        default int getFirstWindowSize(long rowCount) {
            return Math.clamp(rowCount, 256, TraverserBatch.MAX_SIZE);
        }

        default int getMaxWindowSize(boolean isDemandBounded) {
            return TraverserBatch.MAX_SIZE;
        }

        /** Returns this step with windows of at most {@code maxSize} rows. */
        default Step limitWindows(IntSupplier maxSize) {
            return new Step() {
                @Override
                public Operator openWindow(TraverserBatch window) {
                    return Step.this.openWindow(window);
                }

                @Override
                public int getMaxWindowSize(boolean isDemandBounded) {
                    return maxSize.getAsInt();
                }
            };
        }
    }

    private final Scope scope;
    private final Operator input;
    private final Step step;
    private TraverserBatch batch = END;
    /** The index in {@code batch} of the first row after the current window. */
    private int position;

    private int windowSize;
    /** The index at which the current window starts if it can be processed again, or else -1. */
    private int retryPosition = -1;
    /** The rows of {@code batch} before this index form windows of one row. */
    private int retryEnd;

    private @Nullable Operator output;

    /** Input that waits for further rows to share its reads. */
    private TraverserBatch pendingRows = END;

    /** Whether {@code pendingRows} is this operator's own batch, to which it may append. */
    private boolean ownsPendingRows;

    private boolean hasInputEnded;

    WindowOperator(Scope scope, Operator input, Step step) {
        this.scope = scope;
        this.input = input;
        this.step = step;
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        while (!scope.context.mustYield()) {
            if (output == null && position == batch.size()) {
                TraverserBatch next = pollInput(demand);
                if (next == null || next.isEmpty()) {
                    return next;
                }
                batch = next;
                position = 0;
                retryEnd = 0;
            }
            try {
                TraverserBatch rows = pollWindow(demand);
                if (rows == null || !rows.isEmpty()) {
                    return rows;
                }
            } catch (EvaluationException e) {
                if (retryPosition < 0) {
                    throw e;
                }
                retryEnd = position;
                position = retryPosition;
            }
            output = null;
        }
        return null;
    }

    /**
     * Returns the next input. If all of it will be consumed, this joins the small batches of vertices that a filter
     * leaves, because a step that reads takes a round trip per batch.
     */
    private @Nullable TraverserBatch pollInput(Demand demand) {
        while (!hasInputEnded && (pendingRows.isEmpty() || needsMoreRows(demand))) {
            TraverserBatch rows = input.poll(demand);
            if (rows == null) {
                return null;
            }
            hasInputEnded = rows.isEmpty();
            if (pendingRows.isEmpty()) {
                pendingRows = rows;
                ownsPendingRows = false;
            } else if (!hasInputEnded) {
                pendingRows = ownsPendingRows
                        ? pendingRows
                        : new TraverserBatch(pendingRows.size() + rows.size()).addCopies(pendingRows);
                ownsPendingRows = true;
                pendingRows.addCopies(rows);
            }
        }
        TraverserBatch rows = pendingRows;
        pendingRows = END;
        return rows;
    }

    private boolean needsMoreRows(Demand demand) {
        return !scope.context.isMutating()
                && pendingRows.isVertex(pendingRows.size() - 1)
                && pendingRows.size() < step.getMaxWindowSize(false) / 2
                && (windowSize > 0 || pendingRows.size() < FIRST_JOINED_ROW_COUNT)
                && !demand.isBounded(pendingRows.getInvocation(pendingRows.size() - 1));
    }

    private @Nullable TraverserBatch pollWindow(Demand demand) {
        if (output == null) {
            TraverserBatch window = takeWindow(demand);
            if (window.isEmpty()) {
                return END;
            }
            output = step.openWindow(window);
            scope.context.recordWork(window.size());
        }
        TraverserBatch rows = output.poll(demand);
        if (rows != null) {
            retryPosition = -1;
        }
        return rows;
    }

    private TraverserBatch takeWindow(Demand demand) {
        int start = position;
        long rowCount = demand.getRowCount(batch.getInvocation(start));
        boolean isBounded = rowCount != PlanNode.UNBOUNDED;
        windowSize = Math.min(
                step.getMaxWindowSize(isBounded),
                windowSize > 0
                        ? (isBounded && scope.hasOneInvocation() ? WINDOW_GROWTH : UNBOUNDED_WINDOW_GROWTH) * windowSize
                        : step.getFirstWindowSize(scope.hasOneInvocation() ? rowCount : PlanNode.UNBOUNDED));
        int maxSize = start < retryEnd ? 1 : windowSize;
        TraverserBatch window;
        if (start == 0 && batch.size() <= maxSize) {
            window = isBounded ? batch.retainRows(index -> !demand.isSatisfied(batch.getInvocation(index))) : batch;
            position = batch.size();
        } else {
            int[] rows = new int[Math.min(maxSize, batch.size() - start)];
            int windowCount = 0;
            for (; position < batch.size() && windowCount < maxSize; position++) {
                if (!demand.isSatisfied(batch.getInvocation(position))) {
                    rows[windowCount++] = position;
                }
            }
            window = batch.selectRows(rows, windowCount);
        }
        retryPosition = isBounded && window.size() > 1 ? start : -1;
        return window;
    }
}
