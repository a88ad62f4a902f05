package io.stratagraph.query.language;

import io.stratagraph.model.value.Dates;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.model.value.HashedValues;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.CompareType;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Text;
import org.apache.tinkerpop.gremlin.process.traversal.util.AndP;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.process.traversal.util.OrP;
import org.jspecify.annotations.Nullable;

/**
 * A comparison, or a membership, type or text test, with the meaning that {@link GremlinValues} gives it. It keeps TinkerPop's
 * operator and the operand as written, so code that inspects predicates need not know this class.
 */
public final class CanonicalPredicate extends P<Object> {
    /** The operand of a membership test as long as it is a literal; null once {@code where()} has replaced it. */
    private transient @Nullable Collection<?> hashedMembers;

    private CanonicalPredicate(P<Object> original) {
        super(original.getBiPredicate(), original.getValue());
        if ((Object) biPredicate instanceof Contains && getValue() instanceof Collection<?> members) {
            hashedMembers = HashedValues.of(members);
        }
    }

    /** Returns {@code predicate} with each part that compares values replaced by an instance of this class. */
    @SuppressWarnings("unchecked")
    public static P<Object> convert(P<?> predicate) {
        return switch (predicate) {
            case CanonicalPredicate _, Negation _ -> (P<Object>) predicate;
            case AndP<?> conjunction -> new AndP<>(convertOperands(conjunction));
            case OrP<?> disjunction -> new OrP<>(convertOperands(disjunction));
            case NotP<?> negation -> convert(negation.negate()).negate();
            default ->
                switch ((Object) predicate.getBiPredicate()) {
                    case Compare _, Contains _, CompareType _, Text _ -> new CanonicalPredicate((P<Object>) predicate);
                    default -> (P<Object>) predicate;
                };
        };
    }

    private static List<P<Object>> convertOperands(ConnectiveP<?> connective) {
        return connective.getPredicates().stream()
                .map(CanonicalPredicate::convert)
                .toList();
    }

    @Override
    public boolean test(@Nullable Object value) {
        Object operand = hashedMembers == null ? getValue() : hashedMembers;
        if (biPredicate instanceof Compare comparison) {
            return GremlinValues.testComparison(comparison, value, operand);
        }
        if ((Object) biPredicate instanceof Contains membership) {
            return GremlinValues.isWithin(value, (Collection<?>) operand) == (membership == Contains.within);
        }
        if ((Object) biPredicate instanceof Text) {
            // TinkerPop's test throws for other types, which would make the outcome depend on the order of filters.
            return isTextOrNull(value) && isTextOrNull(operand) && biPredicate.test(value, operand);
        }
        return biPredicate.test(value, operand)
                || (value instanceof Date && biPredicate.test(Dates.toOffsetDateTime(value), operand));
    }

    private static boolean isTextOrNull(@Nullable Object value) {
        return value == null || value instanceof String;
    }

    /** {@code where()} calls this per traverser. The superclass would expand every bulk of an {@code aggregate()}. */
    @Override
    public void setValue(@Nullable Object operand) {
        literals = Collections.singleton(operand);
        hashedMembers = null;
    }

    @Override
    public P<Object> negate() {
        return new Negation(this);
    }

    /** The superclass evaluates the operator of its operand directly, and so would bypass {@link CanonicalPredicate#test}. */
    private static final class Negation extends NotP<Object> {
        Negation(P<Object> operand) {
            super(operand);
        }

        @Override
        public boolean test(@Nullable Object value) {
            return !negate().test(value);
        }

        @Override
        public void setValue(@Nullable Object operand) {
            // The constructor of the superclass calls this before it has stored the negated predicate.
            if (negate() != null) {
                negate().setValue(operand);
            }
        }

        @Override
        public P<Object> clone() {
            return new Negation(negate().clone());
        }
    }
}
