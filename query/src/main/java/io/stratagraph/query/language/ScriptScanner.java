package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.regex.Pattern;
import org.apache.commons.text.StringEscapeUtils;

/** Reads the tokens of a gremlin-lang script on demand. Whitespace and {@code //} comments precede any token. */
final class ScriptScanner {
    /** What {@link #peek} returns after the last token. */
    static final int END = -1;

    private static final Pattern ESCAPE_SEQUENCE = Pattern.compile("\\\\(?:[btnfr\"'\\\\0-7]|u++\\p{XDigit}{4}|\r?\n)");

    private final String text;
    private int position;

    ScriptScanner(String text) {
        this.text = text;
    }

    int getPosition() {
        return position;
    }

    void resetPosition(int earlierPosition) {
        position = earlierPosition;
    }

    String getText(int start, int end) {
        return text.substring(start, end);
    }

    /** Returns the first character of the next token. */
    int peek() {
        while (position < text.length()) {
            char next = text.charAt(position);
            if (next == '/' && text.startsWith("//", position)) {
                while (position < text.length() && !isLineEnd(text.charAt(position))) {
                    position++;
                }
            } else if (next == ' ' || next == '\t' || next == '\f' || isLineEnd(next)) {
                position++;
            } else {
                return next;
            }
        }
        return END;
    }

    boolean accept(char symbol) {
        if (peek() != symbol) {
            return false;
        }
        position++;
        return true;
    }

    boolean acceptRangeOperator() {
        if (peek() != '.' || !text.startsWith("..", position)) {
            return false;
        }
        position += 2;
        return true;
    }

    void expect(char symbol) {
        if (!accept(symbol)) {
            throw newSyntaxError("expected '" + symbol + "'");
        }
    }

    boolean isAtIdentifier() {
        int next = peek();
        return next != END && Character.isJavaIdentifierStart(next);
    }

    boolean isAtString() {
        int next = peek();
        return next == '\'' || next == '"';
    }

    boolean isAtNumber() {
        int next = peek();
        return isDigit(next) || next == '-' || next == '+' || (next == '.' && isDigitAt(position + 1));
    }

    String readIdentifier() {
        if (!isAtIdentifier()) {
            throw newSyntaxError("expected a name");
        }
        int start = position;
        while (position < text.length() && Character.isJavaIdentifierPart(text.charAt(position))) {
            position++;
        }
        return text.substring(start, position);
    }

    String readString() {
        if (!isAtString()) {
            throw newSyntaxError("expected a string");
        }
        char quote = text.charAt(position);
        boolean escaped = false;
        for (int end = position + 1; end < text.length(); end++) {
            char next = text.charAt(end);
            if (next == '\\') {
                checkEscapeSequence(end);
                escaped = true;
                end++;
            } else if (next == quote) {
                String content = text.substring(position + 1, end);
                String value = escaped ? StringEscapeUtils.unescapeJava(content) : content;
                position = end + 1;
                return value;
            }
        }
        throw newSyntaxError("the string has no closing quote");
    }

    private void checkEscapeSequence(int start) {
        if (!ESCAPE_SEQUENCE.matcher(text).region(start, text.length()).lookingAt()) {
            position = start;
            throw newSyntaxError("the string has an invalid escape sequence; write a backslash as \\\\");
        }
    }

    Number readNumber() {
        int start = position++;
        while (position < text.length() && continuesNumber(start)) {
            position++;
        }
        if (position - start > QueryLimits.MAX_NUMBER_DIGITS) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
        try {
            return NumberLiterals.parseLiteral(text.substring(start, position));
        } catch (NumberFormatException | ArithmeticException e) {
            position = start;
            throw newSyntaxError("the number is malformed or out of range for its type");
        } catch (IllegalArgumentException e) {
            position = start;
            throw newSyntaxError(String.valueOf(e.getMessage()));
        }
    }

    private boolean continuesNumber(int start) {
        char next = text.charAt(position);
        if (next == '.') {
            return isDigitAt(position + 1);
        }
        if (next == '-' || next == '+') {
            return position > start + 1 && Character.toLowerCase(text.charAt(position - 1)) == 'e';
        }
        return next == '_' || Character.isLetterOrDigit(next);
    }

    private boolean isDigitAt(int index) {
        return index < text.length() && isDigit(text.charAt(index));
    }

    private static boolean isLineEnd(char character) {
        return character == '\n' || character == '\r';
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    StratagraphException newSyntaxError(String problem) {
        int lineStart = Math.max(text.lastIndexOf('\n', position - 1), text.lastIndexOf('\r', position - 1)) + 1;
        long line = text.substring(0, lineStart).lines().count() + 1;
        return StratagraphException.invalidRequest(
                "cannot parse the script at line %d, column %d: %s".formatted(line, position - lineStart + 1, problem));
    }
}
