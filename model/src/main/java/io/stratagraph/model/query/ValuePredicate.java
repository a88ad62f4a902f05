package io.stratagraph.model.query;

import io.stratagraph.model.value.HashedValues;
import java.util.Collection;

/** One comparison of a property value with an operand. */
public record ValuePredicate(Operator operator, Object operand) {
    public ValuePredicate {
        if ((operator == Operator.WITHIN || operator == Operator.WITHOUT) && operand instanceof Collection<?> members) {
            operand = HashedValues.of(members);
        }
    }

    public boolean test(Object value) {
        return operator.test(value, operand);
    }
}
