package io.stratagraph.query.language;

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

    /** A match can take many steps between two of its {@link RegexCheckpoints}, so one counts as this many characters. */
    private static final int CHECKPOINT_WEIGHT = 1 << 10;

    static P<Object> createPredicate(String expression, boolean negated) {
        if (expression.length() > MAX_PATTERN_LENGTH) {
            throw QueryLimits.newLimitError("characters in a regular expression", MAX_PATTERN_LENGTH);
        }
        try {
            String validExpression = Pattern.compile(expression).pattern();
            return new P<>(
                    new InterruptibleRegex(Pattern.compile(RegexCheckpoints.insertInto(validExpression)), negated),
                    expression);
        } catch (PatternSyntaxException e) {
            throw StratagraphException.invalidRequest("invalid regular expression: " + e.getDescription());
        }
    }

    @Override
    public boolean test(@Nullable Object value, @Nullable Object expression) {
        return value instanceof String text
                && pattern.matcher(new InterruptibleText(text))
                                .useTransparentBounds(true)
                                .find()
                        != negated;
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

        @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are not time-sliced.
        private void recordAccesses(int count) {
            accessCount += count;
            if (accessCount >= YIELD_INTERVAL) {
                accessCount = 0;
                Thread.yield();
                if (Thread.interrupted()) {
                    throw new TraversalInterruptedException();
                }
            }
        }

        @Override
        public char charAt(int index) {
            recordAccesses(1);
            return text.charAt(index);
        }

        @Override
        public int length() {
            recordAccesses(Thread.currentThread().isInterrupted() ? YIELD_INTERVAL : CHECKPOINT_WEIGHT);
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
