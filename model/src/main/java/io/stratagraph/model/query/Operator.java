package io.stratagraph.model.query;

import io.stratagraph.model.value.GremlinValues;
import java.util.Collection;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;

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
            case LT -> GremlinValues.testComparison(Compare.lt, value, operand);
            case LTE -> GremlinValues.testComparison(Compare.lte, value, operand);
            case GT -> GremlinValues.testComparison(Compare.gt, value, operand);
            case GTE -> GremlinValues.testComparison(Compare.gte, value, operand);
            case WITHIN -> GremlinValues.isWithin(value, (Collection<?>) operand);
            case WITHOUT -> !GremlinValues.isWithin(value, (Collection<?>) operand);
            case STARTING_WITH -> value instanceof String text && text.startsWith((String) operand);
        };
    }
}
