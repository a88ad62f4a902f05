package io.stratagraph.query.plan.value;

import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.model.value.GremlinValues;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The tests of two operands, other than comparisons, that rewrites recognize. */
public enum OperandRelation implements Combiner {
    /** The test of the last step label of a pattern. */
    EQUIVALENCE,
    /** {@code within}. */
    MEMBERSHIP;

    @Override
    public Object combine(@Nullable Object[] operands) {
        return this == EQUIVALENCE
                ? CanonicalValues.areEquivalent(operands[0], operands[1])
                : isMember(operands[0], operands[1]);
    }

    public static boolean isMember(@Nullable Object value, @Nullable Object members) {
        return GremlinValues.isWithin(value, Values.castValue(members, Collection.class, "within()"));
    }
}
