package io.stratagraph.front.query;

import io.stratagraph.model.StratagraphException;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.PBiPredicate;
import org.apache.tinkerpop.gremlin.process.traversal.util.TraversalInterruptedException;
import org.jspecify.annotations.Nullable;

/** {@code regex()} and {@code notRegex()}. Unlike TinkerPop's, a backtracking match stops when the request ends. */
record InterruptibleRegex(Pattern pattern, boolean negated) implements PBiPredicate<Object, Object> {
    private static final int MAX_PATTERN_LENGTH = 10_000;
    private static final int YIELD_INTERVAL = 1 << 20;

    static P<Object> createPredicate(String expression, boolean negated) {
        if (expression.length() > MAX_PATTERN_LENGTH) {
            throw QueryLimits.newLimitError("characters in a regular expression", MAX_PATTERN_LENGTH);
        }
        try {
            return new P<>(new InterruptibleRegex(Pattern.compile(expression), negated), expression);
        } catch (PatternSyntaxException e) {
            throw StratagraphException.invalidRequest("invalid regular expression: " + e.getDescription());
        }
    }

    @Override
    public boolean test(@Nullable Object value, @Nullable Object expression) {
        return value instanceof String text
                && pattern.matcher(new InterruptibleText(text)).find() != negated;
    }

    @Override
    public InterruptibleRegex negate() {
        return new InterruptibleRegex(pattern, !negated);
    }

    @Override
    public String getPredicateName() {
        return negated ? "notRegex" : "regex";
    }

    @Override
    public String toString() {
        return getPredicateName();
    }

    private static final class InterruptibleText implements CharSequence {
        private final String text;
        private int accessCount;

        InterruptibleText(String text) {
            this.text = text;
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not time-sliced.
        public char charAt(int index) {
            if (++accessCount % YIELD_INTERVAL == 0) {
                Thread.yield();
                if (Thread.interrupted()) {
                    throw new TraversalInterruptedException();
                }
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
