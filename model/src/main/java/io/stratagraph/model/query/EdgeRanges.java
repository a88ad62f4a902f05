package io.stratagraph.model.query;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.ReadCondition.AdjacencyRange;
import io.stratagraph.model.graph.ReadCondition.AdjacencyRange.Bound;
import io.stratagraph.model.value.GremlinValues;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.jspecify.annotations.Nullable;

/** Derives the part of an adjacency list on which the result of a query depends, and tests writes against it. */
public final class EdgeRanges {
    /** Bounds are repeated in the prepare for each vertex, so they are few and small. Omitting one only widens the range. */
    private static final int MAX_FILTER_BOUND_COUNT = 4;

    private static final int MAX_BOUND_LENGTH = 64;

    private EdgeRanges() {}

    /** Returns whether a write of the given half of {@code edge} can change what was read under {@code condition}. */
    public static boolean coversEdge(ReadCondition condition, Direction half, EdgeRecord edge) {
        if (condition instanceof ReadCondition.EdgeHalf read) {
            return read.half() == half && read.edge().equals(edge.key());
        }
        if (!(condition instanceof AdjacencyRange range)) {
            return condition instanceof ReadCondition.Adjacency list && list.covers(half, edge.key());
        }
        for (Bound bound : range.bounds()) {
            Object value = edge.properties().get(bound.key());
            if (value == null || !isWithinBound(value, bound)) {
                return false;
            }
        }
        return range.list().covers(half, edge.key());
    }

    /** Returns true only if {@code filter} rejects {@code value} and every value that sorts below it. */
    public static boolean rejectsAllThrough(PropertyFilter filter, Object value) {
        for (ValuePredicate predicate : filter.predicates()) {
            Operator operator = predicate.operator();
            if ((operator == Operator.EQ || operator == Operator.GT || operator == Operator.GTE)
                    && isBelowEveryRounding(value, predicate.operand())) {
                return true;
            }
        }
        return false;
    }

    /** A comparison with a smaller number of another type may round {@code operand} down. */
    private static boolean isBelowEveryRounding(Object value, Object operand) {
        if (GremlinValues.isIntegral(value) && GremlinValues.isIntegral(operand)) {
            Number bound = (Number) operand;
            long rounded = operand instanceof Long ? (long) bound.doubleValue() : (long) bound.floatValue();
            return ((Number) value).longValue() < Math.min(bound.longValue(), rounded);
        }
        boolean isExact = operand instanceof Double
                ? value instanceof Double
                : operand instanceof String || operand instanceof Date || operand instanceof OffsetDateTime;
        return isExact && GremlinValues.testComparison(Compare.lt, value, operand);
    }

    public static boolean isWithinBound(Object value, Bound bound) {
        int comparison = GremlinValues.compareForOrder(value, bound.value());
        // A bound comes from a sort or from a filter, and only the filter rounds numbers.
        return (bound.isUpper() ? comparison <= 0 : comparison >= 0)
                || GremlinValues.testComparison(bound.isUpper() ? Compare.lte : Compare.gte, value, bound.value());
    }

    /** Returns bounds that hold for every edge that {@code query} matches and does not order after {@code lastEdge}. */
    static List<Bound> deriveBounds(AdjacencyQuery query, @Nullable EdgeRecord lastEdge) {
        List<Bound> bounds = new ArrayList<>(0);
        for (PropertyFilter filter : query.filters()) {
            for (ValuePredicate predicate : filter.predicates()) {
                if (bounds.size() < MAX_FILTER_BOUND_COUNT) {
                    addBounds(filter.key(), predicate.operator(), predicate.operand(), bounds);
                }
            }
        }
        PropertyOrder order = query.order();
        if (order != null && lastEdge != null) {
            Operator operator = order.descending() ? Operator.GTE : Operator.LTE;
            addBounds(
                    order.key(),
                    operator,
                    Objects.requireNonNull(lastEdge.properties().get(order.key())),
                    bounds);
        }
        return bounds;
    }

    private static void addBounds(String key, Operator operator, Object operand, List<Bound> bounds) {
        if (!isSmallScalar(operand)) {
            return;
        }
        if (operator == Operator.EQ || operator == Operator.GT || operator == Operator.GTE) {
            bounds.add(new Bound(key, false, operand));
        }
        if (operator == Operator.EQ || operator == Operator.LT || operator == Operator.LTE) {
            bounds.add(new Bound(key, true, operand));
        }
    }

    private static boolean isSmallScalar(Object value) {
        return switch (value) {
            case String text -> text.length() <= MAX_BOUND_LENGTH;
            case Double _, Float _, Boolean _, Date _, OffsetDateTime _ -> true;
            case BigDecimal decimal -> decimal.precision() <= MAX_BOUND_LENGTH;
            default -> GremlinValues.isIntegral(value);
        };
    }
}
