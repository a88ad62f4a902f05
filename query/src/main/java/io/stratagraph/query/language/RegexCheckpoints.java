package io.stratagraph.query.language;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Inserts an empty lookahead before each part of a regular expression that can match without reading a character. Between such
 * parts a match can backtrack exponentially, and a lookahead with transparent bounds is the only one that calls the input.
 */
final class RegexCheckpoints {
    private static final String CHECKPOINT = "(?=)";

    /** An empty match repeats without a checkpoint. No string that a request can store has as many characters. */
    private static final int MAX_REPETITION_COUNT = 10_000_000;

    /** A quotation, an escape sequence, the start of a class with a literal bracket, a repetition count, or one character. */
    private static final Pattern TOKEN = Pattern.compile(
            "\\\\Q.*?(?:\\\\E|\\z)|\\\\[pPxN]\\{[^}]*}|\\\\b\\{g}|\\\\c?.|\\[\\^?]?|\\{(\\d[\\d\\s]*)?|.",
            Pattern.DOTALL);

    private static final Pattern EMPTY_MATCH = Pattern.compile("[(^$]|\\\\[bBAGZzk1-9].*");
    private static final Pattern FLAGS = Pattern.compile("\\(\\s*\\?([a-zU\\s]*)(?:-([a-zU\\s]*))?([:)])");
    private static final Pattern COMMENT = Pattern.compile("\\s|#.*");

    private final String expression;
    private final StringBuilder output = new StringBuilder();

    /** For each open group, whether comments are allowed after it. */
    private final Deque<Boolean> outerModes = new ArrayDeque<>();

    private boolean allowsComments;
    private int classDepth;
    private boolean isInCount;

    /** Whether a quantifier would apply to the last token. Otherwise, a repetition count applies to the empty string. */
    private boolean followsAtom;

    private RegexCheckpoints(String expression) {
        this.expression = expression;
    }

    /** Returns an equivalent of the valid {@code expression} that has checkpoints. */
    static String insertInto(String expression) {
        RegexCheckpoints scanner = new RegexCheckpoints(expression);
        Matcher token = TOKEN.matcher(expression);
        Matcher comment = COMMENT.matcher(expression);
        for (int index = 0; index < expression.length(); ) {
            if (scanner.allowsComments
                    && comment.region(index, expression.length()).lookingAt()) {
                scanner.output.append(comment.group());
                index = comment.end();
            } else if (token.region(index, expression.length()).lookingAt()) {
                scanner.appendToken(token);
                index = token.end();
            }
        }
        return scanner.output.toString();
    }

    private void appendToken(Matcher token) {
        String text = token.group();
        if (text.startsWith("[")) {
            classDepth++;
        } else if (classDepth > 0) {
            classDepth -= text.equals("]") ? 1 : 0;
        } else {
            if (token.group(1) != null
                    && Double.parseDouble(token.group(1).replaceAll("\\s", "")) > MAX_REPETITION_COUNT) {
                throw QueryLimits.newLimitError("required repetitions in a regular expression", MAX_REPETITION_COUNT);
            }
            if (EMPTY_MATCH.matcher(text).matches() || (text.startsWith("{") && !followsAtom)) {
                output.append(CHECKPOINT);
            }
            if (text.equals("(")) {
                openGroup(token.start());
            } else if (text.equals(")") && !outerModes.isEmpty()) {
                allowsComments = outerModes.pop();
            }
        }
        output.append(text);
        followsAtom = text.equals("\\Q\\E") ? followsAtom : !(isInCount || "?*+".contains(text));
        isInCount = isInCount ? !text.equals("}") : classDepth == 0 && text.startsWith("{");
    }

    private void openGroup(int index) {
        boolean outerMode = allowsComments;
        Matcher flags = FLAGS.matcher(expression).region(index, expression.length());
        if (flags.lookingAt()) {
            allowsComments = (allowsComments || flags.group(1).contains("x"))
                    && (flags.group(2) == null || !flags.group(2).contains("x"));
            outerMode = flags.group(3).equals(")") ? allowsComments : outerMode;
        }
        outerModes.push(outerMode);
    }
}
