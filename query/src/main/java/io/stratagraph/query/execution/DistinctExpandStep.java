package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.ExpandDistinct;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link ExpandDistinct}. The first row with a {@link RowKey} reads its list, and each later one tests only the items
 * that have not passed yet. With a threshold condition and k rows in random order, an item is tested about ln k times.
 *
 * <p>A pair of a row and an item that has passed cannot add a result, so it is not tested, and an error of it is not reported.
 */
final class DistinctExpandStep implements WindowOperator.Step {
    /** Forgetting the remainders only repeats results. */
    private static final long MAX_RETAINED_BYTES = 16 << 20;

    private enum Verdict {
        PASSES,
        FAILS,
        /** A condition needs a read or has an error, so the steps after this one decide. */
        UNKNOWN
    }

    /** The items of one list that no row with its key has passed. */
    private static final class Remainder {
        List<Object> items = List.of();

        /** False until the whole list has been tested, and afterwards if an item did not fit into the memory limit. */
        boolean isComplete;
    }

    private final Scope scope;
    private final ExpandDistinct node;
    private final boolean mayEvaluate;
    private final PlanNode[] conditions;

    /** By index of the condition; null for a step label. */
    private final @Nullable Expression[] filters;

    private final Map<RowKey, Remainder> remainders = new HashMap<>();
    private long retainedBytes;
    private boolean hasUnknownVerdict;

    DistinctExpandStep(Scope scope, ExpandDistinct node) {
        this.scope = scope;
        this.node = node;
        this.conditions = node.conditions().toArray(new PlanNode[0]);
        this.filters = new Expression[conditions.length];
        boolean isCompiled = true;
        for (int index = 0; index < conditions.length; index++) {
            filters[index] = ScalarPlans.tryCompile(scope, List.of(conditions[index]));
            isCompiled &= filters[index] != null || conditions[index] instanceof Label;
        }
        this.mayEvaluate = isCompiled;
    }

    /** Returns the operator of {@code node} and its conditions, which tests an item again only if a verdict was unknown. */
    static Operator createWithConditions(Scope scope, ExpandDistinct node, Operator input) {
        DistinctExpandStep step = new DistinctExpandStep(scope, node);
        List<PlanNode> labels = new ArrayList<>(node.conditions());
        labels.removeIf(condition -> !(condition instanceof Label));
        return new WindowOperator(
                scope,
                new WindowOperator(scope, input, step),
                window -> Operators.createPipeline(
                        scope, step.hasUnknownVerdict ? node.conditions() : labels, Operator.emitBatch(window)));
    }

    @Override
    public int getFirstWindowSize(long rowCount) {
        return Math.clamp(rowCount, ExpandStep.MIN_WINDOW_SIZE, TraverserBatch.MAX_SIZE);
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        if (retainedBytes > MAX_RETAINED_BYTES / 2) {
            remainders.clear();
            changeMemory(-retainedBytes);
        }
        return new Expansion(window);
    }

    private void changeMemory(long deltaBytes) {
        retainedBytes += deltaBytes;
        scope.changeMemory(deltaBytes);
    }

    private Verdict testItem(Object item, @Nullable PathNode itemPath, @Nullable Object sack) {
        if (!mayEvaluate) {
            return Verdict.UNKNOWN;
        }
        PathNode path = itemPath;

        try {
            for (int index = 0; index < conditions.length; index++) {
                if (conditions[index] instanceof Label label) {
                    path = Objects.requireNonNull(path).addLabels(item, label.labels());
                    continue;
                }
                Object result = Objects.requireNonNull(filters[index]).evaluate(item, path, sack);
                if (Expression.needsOperators(result) || Values.isAbsent(result)) {
                    return Values.isAbsent(result) ? Verdict.FAILS : Verdict.UNKNOWN;
                }
            }
        } catch (EvaluationException | ArithmeticException | ClassCastException | IllegalArgumentException e) {
            return Verdict.UNKNOWN;
        }
        return Verdict.PASSES;
    }

    private final class Expansion implements Operator {
        private final TraverserBatch window;
        private final Remainder[] rowRemainders;

        /** The rows whose items come from {@code lists}, in which the invocation of an item is the index of its row. */
        private final BitSet readingRows = new BitSet();

        private @Nullable ChildRun lists;
        private TraverserBatch items = END;
        private int itemIndex;
        private int row;
        private boolean hasDroppedItem;

        /** The progress of the current row through its remainder, which it compacts. */
        private int testedCount;

        private int keptCount;

        Expansion(TraverserBatch window) {
            this.window = window;
            this.rowRemainders = new Remainder[window.size()];
            for (int index = 0; index < window.size(); index++) {
                RowKey key = RowKey.findKey(window, index, node.history());
                Remainder remainder = key == null ? null : remainders.get(key);
                if (remainder == null) {
                    remainder = new Remainder();
                    readingRows.set(index);
                    if (key != null) {
                        remainders.put(key, remainder);
                    }
                }
                rowRemainders[index] = remainder;
            }
            changeMemory((long) readingRows.cardinality() * RowKey.BYTE_COUNT);
            startReads();
        }

        private void startReads() {
            TraverserBatch inputs = new TraverserBatch(readingRows.cardinality());
            readingRows.stream().forEach(index -> inputs.addRow(window.getValue(index), index, 1, null, null));
            closeLists();
            lists = inputs.isEmpty() ? null : ChildRun.startOrdered(scope, node.source(), inputs, window.size());
            items = END;
            itemIndex = 0;
        }

        private void closeLists() {
            if (lists != null) {
                lists.close();
                lists = null;
            }
        }

        @Override
        public @Nullable TraverserBatch poll(Demand demand) {
            TraverserBatch output = new TraverserBatch(0);
            while (row < window.size()) {
                if (output.isFull() || scope.context.mustYield() || !advanceRow(demand, output)) {
                    return output.isEmpty() ? null : output;
                }
            }
            closeLists();
            return output;
        }

        /** Returns false if the operator must return first. */
        private boolean advanceRow(Demand demand, TraverserBatch output) {
            Remainder remainder = rowRemainders[row];
            if (demand.isSatisfied(window.getInvocation(row))) {
                finishRow();
            } else if (readingRows.get(row)) {
                return advanceList(demand, remainder, output);
            } else if (remainder.isComplete) {
                advanceRemainder(remainder, output);
            } else {
                rereadIncompleteLists();
            }
            return true;
        }

        /** Makes each further row without a complete remainder read its own list, in one batch. */
        private void rereadIncompleteLists() {
            readingRows.clear();
            for (int index = row; index < window.size(); index++) {
                readingRows.set(index, !rowRemainders[index].isComplete);
            }
            startReads();
        }

        private boolean advanceList(Demand demand, Remainder remainder, TraverserBatch output) {
            if (itemIndex == items.size() && lists != null) {
                // The output goes first, because an error of the read would discard it.
                TraverserBatch next =
                        output.isEmpty() ? lists.poll(index -> demand.getRowCount(window.getInvocation(index))) : null;
                if (next == null) {
                    return false;
                }
                items = next;
                itemIndex = 0;
                lists = next.isEmpty() ? null : lists;
            }
            for (; itemIndex < items.size() && items.getInvocation(itemIndex) <= row && !output.isFull(); itemIndex++) {
                Object item = Objects.requireNonNull(items.getValue(itemIndex));
                if (items.getInvocation(itemIndex) == row && emitItem(item, output) != Verdict.PASSES) {
                    retainItem(remainder, item);
                }
            }
            if (itemIndex < items.size() ? items.getInvocation(itemIndex) > row : lists == null) {
                remainder.isComplete |= !hasDroppedItem;
                finishRow();
            }
            return true;
        }

        private void retainItem(Remainder remainder, Object item) {
            hasDroppedItem |= retainedBytes > MAX_RETAINED_BYTES;
            if (!hasDroppedItem && !remainder.isComplete) {
                remainder.items = remainder.items.isEmpty() ? new ArrayList<>() : remainder.items;
                remainder.items.add(item);
                changeMemory(Values.estimateBytes(item));
            }
        }

        private void advanceRemainder(Remainder remainder, TraverserBatch output) {
            List<Object> remaining = remainder.items;
            int end = Math.min(remaining.size(), testedCount + TraverserBatch.MAX_SIZE - output.size());
            for (; testedCount < end; testedCount++) {
                Object item = remaining.get(testedCount);
                if (emitItem(item, output) == Verdict.PASSES) {
                    changeMemory(-Values.estimateBytes(item));
                } else {
                    remaining.set(keptCount++, item);
                }
            }
            if (testedCount == remaining.size()) {
                if (keptCount < testedCount) {
                    remaining.subList(keptCount, testedCount).clear();
                }
                finishRow();
            }
        }

        /** Moves the current row to {@code item}, unless that fails a condition. */
        private Verdict emitItem(Object item, TraverserBatch output) {
            scope.context.recordWork(1);
            PathNode rowPath = window.getPath(row);
            PathNode path = rowPath == null ? null : rowPath.moveTo(item);
            Verdict verdict = testItem(item, path, window.getSack(row));
            hasUnknownVerdict |= verdict == Verdict.UNKNOWN;
            if (verdict != Verdict.FAILS) {
                output.addRow(item, window.getInvocation(row), window.getBulk(row), path, window.getSack(row));
            }
            return verdict;
        }

        private void finishRow() {
            row++;
            hasDroppedItem = false;
            testedCount = 0;
            keptCount = 0;
        }
    }
}
