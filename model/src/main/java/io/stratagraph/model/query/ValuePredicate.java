package io.stratagraph.model.query;

/** One comparison of a property value with an operand. */
public record ValuePredicate(Operator operator, Object operand) {
    public boolean test(Object value) {
        return operator.test(value, operand);
    }
}
