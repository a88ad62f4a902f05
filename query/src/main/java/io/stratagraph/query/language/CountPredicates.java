package io.stratagraph.query.language;

import java.util.Collection;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.jspecify.annotations.Nullable;

/** Finds how far a count must go to decide a predicate. */
public final class CountPredicates {
    /** A {@code float} holds every integer up to this one, so comparing it with a count up to the limit does not round. */
    private static final int MAX_OPERAND = (1 << 24) - 2;

    private CountPredicates() {}

    /**
     * Returns a positive limit above all operands of {@code test}, or null if there is none. All counts from the limit on
     * compare alike with each operand, so {@code test} has one result for them.
     *
     * @param test a predicate, or a value to compare with
     */
    public static @Nullable Long findCountLimit(@Nullable Object test) {
        return switch (test) {
            case ConnectiveP<?> connective -> findMaxLimit(connective.getPredicates());
            case NotP<?> negation -> findCountLimit(negation.negate());
            case P<?> predicate ->
                switch ((Object) predicate.getBiPredicate()) {
                    case Compare _ -> findCountLimit(predicate.getValue());
                    case Contains _ when predicate.getValue() instanceof Collection<?> members -> findMaxLimit(members);
                    default -> null;
                };
            case Number number when number.doubleValue() <= MAX_OPERAND -> Math.max(0, (long) number.doubleValue()) + 1;
            case null, default -> null;
        };
    }

    private static @Nullable Long findMaxLimit(Collection<?> tests) {
        long maxLimit = 1;
        for (Object test : tests) {
            Long limit = findCountLimit(test);
            if (limit == null) {
                return null;
            }
            maxLimit = Math.max(maxLimit, limit);
        }
        return maxLimit;
    }
}
