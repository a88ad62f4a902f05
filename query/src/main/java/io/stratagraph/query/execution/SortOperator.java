package io.stratagraph.query.execution;

import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.execution.batch.Row;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by invocation and then by the operands. It sorts short runs as the rows arrive and merges them as the output is taken,
 * so no slice sorts more than one run. With a limit, a run keeps only the rows that can be within it.
 */
final class SortOperator extends BarrierOperator {
    private static final int RUN_SIZE = 2048;
    private static final double MAX_EXACT_INTEGER = 0x1p53;

    /**
     * A row with copies of what decides most comparisons, so that those follow no reference.
     *
     * @param sequence the position in the input, which makes the merge stable
     */
    private record Entry(
            Row row,
            @Nullable Object[] keys,
            int invocation,
            double firstRank,
            double secondRank,
            long sequence,
            long byteCount) {}

    private final Sort node;
    private final boolean isRandom;
    private final List<Queue<Entry>> runs = new ArrayList<>();
    private List<Entry> buffer = new ArrayList<>();
    /** With one invocation and a limit, an entry that at least that many entries precede or equal. */
    private @Nullable Entry threshold;

    private long entryCount;

    SortOperator(Scope scope, Sort node, Operator input) {
        super(scope, node.children(), input);
        this.node = node;
        this.isRandom = Plans.isRandom(node);
    }

    static Operator sortByInvocation(Scope scope, Operator input) {
        return new SortOperator(scope, ChildRun.SORT_BY_INVOCATION, input);
    }

    /** Returns the sort keys for {@code operands}. Gremlin sorts a token by its name. */
    static @Nullable Object[] toKeys(@Nullable Object[] operands) {
        @Nullable Object[] keys = operands.clone();
        for (int index = 0; index < keys.length; index++) {
            keys[index] = keys[index] instanceof Enum<?> token ? token.name() : keys[index];
        }
        return keys;
    }

    static int compareKeys(List<Order> orders, @Nullable Object[] left, @Nullable Object[] right) {
        for (int index = 0; index < left.length; index++) {
            int comparison = orders.get(index) == Order.desc
                    ? GremlinValues.compareForOrder(right[index], left[index])
                    : GremlinValues.compareForOrder(left[index], right[index]);
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    @Override
    void addRow(TraverserBatch rows, int index, @Nullable Object[] operands) {
        if (!Values.areAllPresent(operands)) {
            return;
        }
        @Nullable Object[] keys = isRandom ? new Object[] {scope.context.random.nextLong()} : toKeys(operands);
        long byteCount = scope.retainValue(rows.getValue(index), 2 * Row.OVERHEAD_BYTES);
        for (Object key : keys) {
            byteCount += key instanceof Number ? 0 : scope.retainValue(key, 0);
        }
        Entry entry = new Entry(
                rows.getRow(index),
                keys,
                rows.getInvocation(index),
                computeRank(keys, 0),
                computeRank(keys, 1),
                entryCount++,
                byteCount);
        if (threshold != null && compareEntries(entry, threshold) > 0) {
            scope.changeMemory(-byteCount);
            return;
        }
        buffer.add(entry);
        if (buffer.size() == RUN_SIZE) {
            sortBuffer();
            if (buffer.size() > RUN_SIZE / 2) {
                runs.add(new ArrayDeque<>(buffer));
                buffer = new ArrayList<>();
            }
        }
    }

    @Override
    Operator finishInput() {
        sortBuffer();
        if (!buffer.isEmpty()) {
            runs.add(new ArrayDeque<>(buffer));
        }
        buffer = List.of();
        Queue<Queue<Entry>> heads = new PriorityQueue<>(
                Math.max(1, runs.size()), (left, right) -> compareEntries(left.element(), right.element()));
        heads.addAll(runs);
        return _ -> {
            TraverserBatch output = new TraverserBatch(
                    heads.isEmpty() ? 0 : Math.min(heads.element().size(), TraverserBatch.MAX_SIZE));
            long byteCount = 0;
            while (!heads.isEmpty() && !output.isFull()) {
                Queue<Entry> run = heads.remove();
                Entry entry = run.remove();
                output.addRow(entry.row);
                byteCount += entry.byteCount;
                if (!run.isEmpty()) {
                    heads.add(run);
                }
            }
            scope.changeMemory(-byteCount);
            return output;
        };
    }

    private void sortBuffer() {
        buffer.sort(this::compareEntries);
        scope.context.recordWork(buffer.size());
        if (node.limit() >= buffer.size()) {
            return;
        }
        List<Entry> retained = new ArrayList<>();
        for (int index = 0, rank = 0; index < buffer.size(); index++) {
            Entry entry = buffer.get(index);
            rank = index > 0 && buffer.get(index - 1).row.invocation() == entry.row.invocation() ? rank + 1 : 0;
            if (rank < node.limit()) {
                retained.add(entry);
            } else {
                scope.changeMemory(-entry.byteCount);
            }
        }
        buffer = retained;
        threshold = scope.hasOneInvocation() && !retained.isEmpty() ? retained.getLast() : null;
    }

    /** Returns a number that ascends in the order of key {@code index}, or NaN if no double stands for that key exactly. */
    private double computeRank(@Nullable Object[] keys, int index) {
        Object key = index < keys.length ? keys[index] : null;
        if (key instanceof Number number
                && (key instanceof Double
                        || (GremlinValues.isIntegral(key) && Math.abs(number.doubleValue()) < MAX_EXACT_INTEGER))) {
            return node.orders().get(index) == Order.desc ? -number.doubleValue() : number.doubleValue();
        }
        return Double.NaN;
    }

    /** Returns 0 also if a rank is NaN. */
    private static int compareRanks(double left, double right) {
        return left < right ? -1 : left > right ? 1 : 0;
    }

    private int compareEntries(Entry left, Entry right) {
        int comparison = Integer.compare(left.invocation, right.invocation);
        if (comparison == 0) {
            comparison = left.firstRank == right.firstRank
                    ? compareRanks(left.secondRank, right.secondRank)
                    : compareRanks(left.firstRank, right.firstRank);
        }
        if (comparison == 0) {
            comparison = compareKeys(node.orders(), left.keys, right.keys);
        }
        if (comparison == 0 && node.tieBreaker() != null) {
            comparison = node.tieBreaker().compare(left.row.value(), right.row.value());
        }
        return comparison != 0 ? comparison : Long.compare(left.sequence, right.sequence);
    }
}
