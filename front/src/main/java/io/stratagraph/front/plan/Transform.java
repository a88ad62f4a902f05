package io.stratagraph.front.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A step without state: the output for a batch depends on that batch alone. */
interface Transform extends Stage {

    /** Returns the output for the non-empty batch {@code rows}. */
    CompletableFuture<List<Row>> apply(QueryContext context, List<Row> rows);

    @Override
    default Operator createOperator(QueryContext context, int groupCount, Operator next) {
        return new TransformOperator(context, this, groupCount, next);
    }

    /** Returns a step that moves each row to {@code function(row)}, and drops the row if that is null. */
    static Transform mapRows(Function<Row, @Nullable Object> function) {
        return (context, rows) -> CompletableFuture.completedFuture(moveRows(rows, function));
    }

    static Transform filterRows(Predicate<Row> predicate) {
        return (context, rows) -> CompletableFuture.completedFuture(retainRows(rows, predicate));
    }

    static List<Row> moveRows(List<Row> rows, Function<Row, @Nullable Object> function) {
        List<Row> output = new ArrayList<>(rows.size());
        for (Row row : rows) {
            Object value = function.apply(row);
            if (value != null) {
                output.add(row.moveTo(value));
            }
        }
        return output;
    }

    static List<Row> retainRows(List<Row> rows, Predicate<Row> predicate) {
        List<Row> output = new ArrayList<>(rows.size());
        for (Row row : rows) {
            if (predicate.test(row)) {
                output.add(row);
            }
        }
        return output;
    }
}
