package io.stratagraph.front.plan;

import io.stratagraph.front.query.TieBreaker;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.jspecify.annotations.Nullable;

/** {@code order().by()}: a stable sort that drops the rows for which a modulator has no result. */
record Sort(
        List<Pipeline> modulators,
        List<Order> orders,
        @Nullable TieBreaker tieBreaker) implements Barrier {
    @Override
    public CompletableFuture<List<Row>> apply(QueryContext context, List<Row> rows, int groupCount) {
        return ChildSteps.evaluateColumns(context, modulators, rows).thenApply(columns -> {
            List<Integer> indexes = new ArrayList<>(rows.size());
            for (int index = 0; index < rows.size(); index++) {
                if (hasAllKeys(columns, index)) {
                    indexes.add(index);
                }
            }
            indexes.sort((left, right) -> {
                int comparison = compareKeys(columns, left, right);
                return comparison != 0 || tieBreaker == null
                        ? comparison
                        : tieBreaker.compare(
                                rows.get(left).value(), rows.get(right).value());
            });
            List<Row> output = new ArrayList<>(indexes.size());
            for (int index : indexes) {
                output.add(rows.get(index));
            }
            return output;
        });
    }

    private static boolean hasAllKeys(List<Object[]> columns, int index) {
        for (Object[] column : columns) {
            if (column[index] == null) {
                return false;
            }
            Results.requireScalar(column[index]);
        }
        return true;
    }

    private int compareKeys(List<Object[]> columns, int left, int right) {
        for (int column = 0; column < columns.size(); column++) {
            Object[] keys = columns.get(column);
            int comparison = GremlinValues.compareForOrder(keys[left], keys[right]);
            if (comparison != 0) {
                return orders.get(column) == Order.desc ? -Integer.signum(comparison) : comparison;
            }
        }
        return 0;
    }
}
