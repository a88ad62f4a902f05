package io.stratagraph.query.plan.value;

import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.NumberSum;
import io.stratagraph.query.language.Reducer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/** The reducing steps. */
public enum Reduction {
    COUNT,
    SUM,
    MEAN,
    MIN,
    MAX,
    FOLD;

    /** The state of one reduction. */
    public interface Accumulator {
        /** A {@link NumberSummary} stands for its values, and must have a bulk of one. */
        void addValue(@Nullable Object value, long bulk);

        @Nullable
        Object getResult();
    }

    /** Returns whether the step has a result for an empty input. */
    public boolean hasIdentity() {
        return this == COUNT || this == FOLD;
    }

    public Accumulator createAccumulator() {
        return switch (this) {
            case COUNT -> new CountAccumulator();
            case SUM, MEAN -> new SumAccumulator(this == MEAN);
            case MIN -> new ExtremumAccumulator(Extremum.MIN);
            case MAX -> new ExtremumAccumulator(Extremum.MAX);
            case FOLD -> new ListAccumulator();
        };
    }

    /** Evaluates the step with {@code Scope.local}. Unlike an {@link Extremum}, a minimum or maximum then has the widest type of the items. */
    public @Nullable Object reduceItems(@Nullable Object value) {
        if (this == COUNT && value instanceof ArrayList<?> list) {
            return (long) list.size();
        }
        Collection<?> items = Values.getItems(value);
        Accumulator accumulator = createAccumulator();
        if (items instanceof BulkSet<?> bulkSet) {
            bulkSet.forEach(accumulator::addValue);
        } else if (this == COUNT) {
            accumulator.addValue(null, items.size());
        } else {
            items.forEach(item -> accumulator.addValue(item, 1));
        }
        if (items.isEmpty() && !hasIdentity()) {
            return Values.ABSENT;
        }
        Object result = accumulator.getResult();
        if (!(result instanceof Number) || !(this == MIN || this == MAX)) {
            return result;
        }
        // A reducer keeps its left operand on a tie, so this pass changes only the type.
        Accumulator promotion = new ExtremumAccumulator(this == MIN ? Reducer.MIN : Reducer.MAX);
        promotion.addValue(result, 1);
        // Each promotion may round, so the types have a fixed order.
        CanonicalValues.ignoreBulk(items).stream()
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(item -> item.getClass().getName()))
                .forEach(item -> promotion.addValue(item, 1));
        return promotion.getResult();
    }

    private static final class CountAccumulator implements Accumulator {
        private long count;

        @Override
        public void addValue(@Nullable Object value, long bulk) {
            count = Bulks.addBulks(count, bulk);
        }

        @Override
        public Object getResult() {
            return count;
        }
    }

    /** Throws {@code INVALID_REQUEST} unless {@code value} is a number or null. */
    public static @Nullable Number requireNumber(@Nullable Object value) {
        if (value == null || value instanceof Number) {
            return (Number) value;
        }
        throw new EvaluationException(
                "sum() and mean() take numbers, not type=" + value.getClass().getSimpleName());
    }

    private static final class SumAccumulator implements Accumulator {
        private final NumberSum sum = new NumberSum();
        private final boolean isMean;

        SumAccumulator(boolean isMean) {
            this.isMean = isMean;
        }

        @Override
        public void addValue(@Nullable Object value, long bulk) {
            if (value instanceof NumberSummary summary) {
                sum.addAll(summary.getSum());
            } else {
                sum.add(requireNumber(value), bulk);
            }
        }

        @Override
        public @Nullable Object getResult() {
            return isMean ? sum.getMean() : sum.getSum();
        }
    }

    private static final class ExtremumAccumulator implements Accumulator {
        private final BinaryOperator<@Nullable Object> reducer;
        private @Nullable Object extremum;

        ExtremumAccumulator(BinaryOperator<@Nullable Object> reducer) {
            this.reducer = reducer;
        }

        @Override
        public void addValue(@Nullable Object value, long bulk) {
            if (value instanceof NumberSummary summary) {
                extremum = reducer.apply(reducer.apply(extremum, summary.getMin()), summary.getMax());
            } else {
                extremum = reducer.apply(extremum, value);
            }
        }

        @Override
        public @Nullable Object getResult() {
            return extremum;
        }
    }

    private static final class ListAccumulator implements Accumulator {
        private final List<@Nullable Object> items = new ArrayList<>(4);

        @Override
        public void addValue(@Nullable Object value, long bulk) {
            for (long copy = 0; copy < bulk; copy++) {
                items.add(value);
            }
        }

        @Override
        public Object getResult() {
            return items;
        }
    }
}
