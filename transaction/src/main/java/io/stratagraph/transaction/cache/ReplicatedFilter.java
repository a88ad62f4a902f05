package io.stratagraph.transaction.cache;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A test of one vertex property that few vertices pass, and for which each partition's cache holds a {@link MatchSet}. A vertex outside
 * that set fails every query that the filter {@linkplain #covers covers}, without its row.
 */
final class ReplicatedFilter {
    private static final int MAX_OPERAND_LENGTH = 256;

    /** The tests that one filter could cover: those for one value of a key, or all lower or all upper bounds of one type. */
    record Group(String key, Operator operator, Object operandOrType) {}

    final String key;
    final PropertyFilter test;
    private final Operator operator;
    private final Object operand;

    private ReplicatedFilter(String key, Operator operator, Object operand) {
        this.key = key;
        this.operator = operator;
        this.operand = operand;
        this.test = PropertyFilter.of(key, operator, operand);
    }

    /** Returns the narrowest filter that covers {@code predicate}, or null if none can. */
    static @Nullable ReplicatedFilter tryCreate(String key, ValuePredicate predicate) {
        Operator operator = getInclusiveOperator(predicate.operator());
        Object operand = predicate.operand();
        boolean isNumber = operand instanceof Long
                || operand instanceof Integer
                || (operand instanceof Double number && !number.isNaN());
        boolean isValue =
                operand instanceof Boolean || (operand instanceof String text && text.length() <= MAX_OPERAND_LENGTH);
        boolean isSupported = operator == Operator.EQ
                ? isNumber || isValue
                : isNumber && (operator == Operator.GTE || operator == Operator.LTE);
        return isSupported ? new ReplicatedFilter(key, operator, operand) : null;
    }

    Group getGroup() {
        return new Group(key, operator, operator == Operator.EQ ? operand : operand.getClass());
    }

    /** Returns whether every vertex that passes all of {@code filters} passes this one. */
    boolean covers(List<PropertyFilter> filters) {
        for (int index = 0; index < filters.size(); index++) {
            PropertyFilter filter = filters.get(index);
            for (int number = 0;
                    filter.key().equals(key) && number < filter.predicates().size();
                    number++) {
                if (coversPredicate(filter.predicates().get(number))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** A comparison rounds two bounds of one type in the same way, so it keeps their order. */
    private boolean coversPredicate(ValuePredicate predicate) {
        Object other = predicate.operand();
        if (getInclusiveOperator(predicate.operator()) != operator || other.getClass() != operand.getClass()) {
            return false;
        }
        if (operator == Operator.EQ) {
            return other.equals(operand);
        }
        int order = operand instanceof Double bound
                ? Double.compare((Double) other, bound)
                : Long.compare(((Number) other).longValue(), ((Number) operand).longValue());
        return operator == Operator.GTE ? order >= 0 : order <= 0;
    }

    private static Operator getInclusiveOperator(Operator operator) {
        return operator == Operator.GT ? Operator.GTE : operator == Operator.LT ? Operator.LTE : operator;
    }
}
