package io.stratagraph.query.language;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Text;
import org.apache.tinkerpop.gremlin.process.traversal.util.AndP;
import org.apache.tinkerpop.gremlin.process.traversal.util.OrP;
import org.jspecify.annotations.Nullable;

/** Translates {@code has(key, predicate)} into the filter that storage and index nodes evaluate. */
public final class PropertyFilters {
    private PropertyFilters() {}

    /**
     * Returns a filter with exactly the meaning of {@code has(key, test)}, or null if there is none.
     *
     * @param test a predicate, or a value to compare with
     */
    public static @Nullable PropertyFilter tryTranslate(String key, @Nullable Object test) {
        if (!(test instanceof P<?> predicate)) {
            return test != null && isScalar(test) ? PropertyFilter.of(key, Operator.EQ, test) : null;
        }
        List<ValuePredicate> conjuncts = new ArrayList<>(2);
        return addConjuncts(predicate, conjuncts) ? new PropertyFilter(key, conjuncts) : null;
    }

    /** Returns the values that {@code predicate} accepts if it is {@code eq}, {@code within} or a union of them. */
    public static @Nullable List<@Nullable Object> tryEnumerate(P<?> predicate) {
        List<@Nullable Object> values = new ArrayList<>();
        return addAlternatives(predicate, values) ? values : null;
    }

    /** Returns {@code has(key, predicate)} as a disjunction if {@code predicate} is a union, and otherwise nothing. */
    public static Stream<Disjunction> findDisjunction(String key, @Nullable P<?> predicate) {
        if (!(predicate instanceof OrP<?> union)) {
            return Stream.empty();
        }
        return Stream.of(new Disjunction(union.getPredicates().stream()
                .map(operand -> new Disjunction.Alternative(
                        List.of(), Stream.ofNullable(tryTranslate(key, operand)).toList(), List.of()))
                .toList()));
    }

    private static boolean addAlternatives(P<?> predicate, List<@Nullable Object> values) {
        if (predicate instanceof OrP<?> union) {
            return union.getPredicates().stream().allMatch(operand -> addAlternatives(operand, values));
        }
        Operator operator = findOperator(predicate);
        if (operator == Operator.EQ) {
            values.add(predicate.getValue());
            return true;
        }
        if (operator == Operator.WITHIN && predicate.getValue() instanceof Collection<?> members) {
            values.addAll(members);
            return true;
        }
        return false;
    }

    private static boolean addConjuncts(P<?> predicate, List<ValuePredicate> conjuncts) {
        if (predicate instanceof AndP<?> conjunction) {
            return conjunction.getPredicates().stream().allMatch(operand -> addConjuncts(operand, conjuncts));
        }
        boolean union = predicate instanceof OrP;
        Operator operator = union ? Operator.WITHIN : findOperator(predicate);
        if (operator == null) {
            return false;
        }
        Object operand = union ? tryEnumerate(predicate) : predicate.getValue();
        if (operator == Operator.WITHIN || operator == Operator.WITHOUT) {
            return operand instanceof Collection<?> members
                    && members.stream().allMatch(PropertyFilters::isScalar)
                    && conjuncts.add(new ValuePredicate(operator, List.copyOf(members)));
        }
        return operand != null && isScalar(operand) && conjuncts.add(new ValuePredicate(operator, operand));
    }

    private static @Nullable Operator findOperator(P<?> predicate) {
        if (predicate instanceof NotP || predicate instanceof AndP || predicate instanceof OrP) {
            return null;
        }
        return switch ((Object) predicate.getBiPredicate()) {
            case Compare.eq -> Operator.EQ;
            case Compare.neq -> Operator.NEQ;
            case Compare.lt -> Operator.LT;
            case Compare.lte -> Operator.LTE;
            case Compare.gt -> Operator.GT;
            case Compare.gte -> Operator.GTE;
            case Contains.within -> Operator.WITHIN;
            case Contains.without -> Operator.WITHOUT;
            case Text.startingWith -> Operator.STARTING_WITH;
            default -> null;
        };
    }

    private static boolean isScalar(@Nullable Object value) {
        return value instanceof String
                || value instanceof Number
                || value instanceof Boolean
                || value instanceof OffsetDateTime
                || value instanceof Date
                || value instanceof UUID;
    }
}
