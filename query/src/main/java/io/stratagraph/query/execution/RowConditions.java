package io.stratagraph.query.execution;

import static io.stratagraph.model.query.Operator.WITHIN;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.PlanNode.Correlation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/** What the {@link Correlation}s of a search require of an element, for the values of one input row. */
record RowConditions(List<PropertyFilter> filters, List<Disjunction> disjunctions) {
    static final RowConditions NONE = new RowConditions(List.of(), List.of());

    /** Returns those {@code correlations} that pass {@code isServed}. The alternatives among them count only if all do. */
    static List<Correlation> selectServed(List<Correlation> correlations, Predicate<Correlation> isServed) {
        boolean servesAlternatives =
                correlations.stream().filter(Correlation::isAlternative).allMatch(isServed);
        return correlations.stream()
                .filter(correlation -> correlation.isAlternative() ? servesAlternatives : isServed.test(correlation))
                .toList();
    }

    /** Returns the conditions for the values of each correlation, which may be unknown, or null if no element can pass. */
    static @Nullable RowConditions tryCreate(
            List<Correlation> correlations, IntFunction<@Nullable Collection<?>> valuesByIndex) {
        List<PropertyFilter> filters = new ArrayList<>();
        List<Disjunction.Alternative> alternatives = new ArrayList<>();
        for (int index = 0; index < correlations.size(); index++) {
            Correlation correlation = correlations.get(index);
            Collection<?> values = valuesByIndex.apply(index);
            boolean isUnsatisfiable = values != null && values.isEmpty();
            if (!correlation.isAlternative() && isUnsatisfiable) {
                return null;
            }
            if (!correlation.isAlternative()) {
                filters.addAll(createFilters(correlation, values));
            } else if (!isUnsatisfiable) {
                alternatives.add(new Disjunction.Alternative(List.of(), createFilters(correlation, values), List.of()));
            }
        }
        if (alternatives.isEmpty()) {
            return correlations.stream().anyMatch(Correlation::isAlternative)
                    ? null
                    : new RowConditions(filters, List.of());
        }
        return new RowConditions(filters, List.of(new Disjunction(alternatives)));
    }

    /** Returns one filter, or none if none stands for {@code values}. Only equality has several values. */
    static List<PropertyFilter> createFilters(Correlation correlation, @Nullable Collection<?> values) {
        if (correlation.key() == null || values == null || !values.stream().allMatch(RowConditions::isComparable)) {
            return List.of();
        }
        return List.of(
                values.size() == 1
                        ? PropertyFilter.of(
                                correlation.key(),
                                correlation.operator(),
                                values.iterator().next())
                        : PropertyFilter.of(correlation.key(), WITHIN, List.copyOf(values)));
    }

    /** The last step label of a pattern takes NaN for equal to itself, and a filter does not. */
    private static boolean isComparable(@Nullable Object value) {
        return !(value instanceof P)
                && PropertyFilters.tryTranslate("", value) != null
                && GremlinValues.areEqual(value, value);
    }
}
