package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A compiled traversal or child traversal. Immutable; each run creates its own operators. */
record Pipeline(List<Stage> stages) {
    static final Pipeline IDENTITY = new Pipeline(List.of());
    private static final Comparator<Row> BY_GROUP = Comparator.comparingInt(Row::group);

    /**
     * Runs the pipeline for every input separately but in the same round trips. Returns at most {@code limitPerInput}
     * rows per input, in input order, each with the index of its input as its group.
     */
    CompletableFuture<List<Row>> evaluateEach(QueryContext context, List<Row> inputs, long limitPerInput) {
        List<Row> rows = new ArrayList<>(inputs.size());
        for (int index = 0; index < inputs.size(); index++) {
            rows.add(inputs.get(index).withGroup(index));
        }
        return evaluateGroups(context, rows, inputs.size(), limitPerInput);
    }

    /** Returns the first result value of each input, or null for an input without a result. */
    CompletableFuture<Object[]> evaluateFirst(QueryContext context, List<Row> inputs) {
        return evaluateEach(context, inputs, 1).thenApply(results -> {
            Object[] values = new Object[inputs.size()];
            for (Row result : results) {
                values[result.group()] = result.value();
            }
            return values;
        });
    }

    /** Runs the pipeline once per group of {@code rows}, and returns the results sorted by group. */
    CompletableFuture<List<Row>> evaluateGroups(QueryContext context, List<Row> rows, int groupCount, long limit) {
        context.chargeRows(rows.size());
        Collector collector = new Collector();
        Operator first = limit == Operator.UNBOUNDED ? collector : new RangeOperator(0, limit, groupCount, collector);
        for (int index = stages.size() - 1; index >= 0; index--) {
            first = stages.get(index).createOperator(context, groupCount, first);
        }
        Operator head = first;
        return head.push(rows).thenCompose(pushed -> head.finish()).thenApply(finished -> {
            if (groupCount > 1) {
                collector.rows.sort(BY_GROUP);
            }
            return collector.rows;
        });
    }

    private static final class Collector implements Operator {
        final List<Row> rows = new ArrayList<>();

        @Override
        public CompletableFuture<Void> push(List<Row> batch) {
            rows.addAll(batch);
            return DONE;
        }

        @Override
        public CompletableFuture<Void> finish() {
            return DONE;
        }

        @Override
        public long getDemand(int group) {
            return UNBOUNDED;
        }
    }
}
