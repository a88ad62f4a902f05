package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;

import io.stratagraph.front.query.Reducer;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.NumberSum;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The reducing steps, with Gremlin's numeric promotion. As a stage, each emits at most one row per group. */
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
            case SUM -> computeSum(values);
            case MIN -> combineNumbers(values, Reducer.MIN);
            case MAX -> combineNumbers(values, Reducer.MAX);
            case MEAN -> addNumbers(values).getMean();
            case SUM_OF_COUNTS -> values.isEmpty() ? (Object) 0L : SUM.reduceValues(values);
        };
    }

    /** Declines after an overflow, because lazy evaluation might never compute this sum. */
    private static @Nullable Number computeSum(List<?> values) {
        NumberSum sum = addNumbers(values);
        try {
            return sum.getSum();
        } catch (StratagraphException overflow) {
            throw new DeclinedException("A sum overflowed");
        }
    }

    private static NumberSum addNumbers(List<?> values) {
        NumberSum sum = new NumberSum();
        for (Object value : values) {
            sum.add(castOrDecline(value, Number.class), 1);
        }
        return sum;
    }

    private static @Nullable Object combineNumbers(List<?> values, Reducer reducer) {
        Object result = null;
        for (Object value : values) {
            Number number = castOrDecline(value, Number.class);
            result = result == null ? number : reducer.apply(result, number);
        }
        return result;
    }
}
