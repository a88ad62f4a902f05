package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.apache.tinkerpop.gremlin.util.NumberHelper;
import org.jspecify.annotations.Nullable;

/** The reducing steps, with TinkerPop's own numeric promotion. As a stage, each emits at most one row per group. */
enum Reduction implements Barrier {
    COUNT,
    SUM,
    MIN,
    MAX,
    MEAN,
    FOLD,

    /** Adds up counts that storage nodes computed. Unlike {@link #SUM}, an empty input gives 0. */
    SUM_OF_COUNTS;

    @Override
    public CompletableFuture<List<Row>> apply(QueryContext context, List<Row> rows, int groupCount) {
        List<List<Object>> groups = new ArrayList<>(groupCount);
        for (int group = 0; group < groupCount; group++) {
            groups.add(new ArrayList<>(rows.size() / groupCount));
        }
        for (Row row : rows) {
            groups.get(row.group()).add(row.value());
        }
        List<Row> output = new ArrayList<>(groupCount);
        for (int group = 0; group < groupCount; group++) {
            Object result = reduceValues(groups.get(group));
            if (result != null) {
                output.add(context.createStartRow(group).moveTo(result));
            }
        }
        return CompletableFuture.completedFuture(output);
    }

    /** Returns the result for {@code values}, or null if the step has none. */
    @Nullable
    Object reduceValues(List<?> values) {
        return switch (this) {
            case COUNT -> (long) values.size();
            case FOLD -> values;
            case SUM -> combineNumbers(values, NumberHelper::add);
            case MIN -> combineNumbers(values, (left, right) -> NumberHelper.min(left, right));
            case MAX -> combineNumbers(values, (left, right) -> NumberHelper.max(left, right));
            case MEAN -> {
                // TinkerPop multiplies each value by its bulk, a long, which widens the sum.
                Number sum = combineNumbers(
                        values,
                        (left, right) -> NumberHelper.add(NumberHelper.mul(left, 1L), NumberHelper.mul(right, 1L)));
                yield sum == null ? null : NumberHelper.div(sum, (long) values.size(), true);
            }

            case SUM_OF_COUNTS -> values.isEmpty() ? (Object) 0L : SUM.reduceValues(values);
        };
    }

    private static @Nullable Number combineNumbers(List<?> values, BinaryOperator<Number> function) {
        Number result = null;
        for (Object value : values) {
            Number number = castOrDecline(value, Number.class);
            try {
                result = result == null ? number : function.apply(result, number);
            } catch (ArithmeticException e) {
                throw new DeclinedException("A numeric reduction overflowed");
            }
        }
        return result;
    }
}
