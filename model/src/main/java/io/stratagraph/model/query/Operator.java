package io.stratagraph.model.query;

import io.stratagraph.model.value.GremlinValues;
import java.util.Collection;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;

/** A predicate on a property value that storage and index nodes evaluate, with the meaning that it has in Gremlin. */
public enum Operator {
    /** True for any value; the operand is ignored. */
    EXISTS,
    EQ,
    NEQ,
    LT,
    LTE,
    GT,
    GTE,
    /** The operand is a collection. */
    WITHIN,
    /** The operand is a collection. */
    WITHOUT,
    /** The operand is a string. */
    STARTING_WITH;

    public boolean test(Object value, Object operand) {
        return switch (this) {
            case EXISTS -> true;
            case EQ -> GremlinValues.areEqual(value, operand);
            case NEQ -> !GremlinValues.areEqual(value, operand);
            case LT, LTE, GT, GTE -> testRange(value, operand);
            case WITHIN -> Contains.within.test(value, (Collection<?>) operand);
            case WITHOUT -> Contains.without.test(value, (Collection<?>) operand);
            case STARTING_WITH -> value instanceof String text && text.startsWith((String) operand);
        };
    }

    private boolean testRange(Object value, Object operand) {
        if (GremlinValues.isIntegral(value) && GremlinValues.isIntegral(operand)) {
            int order = Long.compare(((Number) value).longValue(), ((Number) operand).longValue());
            return order == 0 ? this == LTE || this == GTE : (order < 0) == (this == LT || this == LTE);
        }
        Compare comparison = switch (this) {
            case LT -> Compare.lt;
            case LTE -> Compare.lte;
            case GT -> Compare.gt;
            default -> Compare.gte;
        };
        return comparison.test(value, operand);
    }
}
