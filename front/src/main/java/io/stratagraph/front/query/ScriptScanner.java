package io.stratagraph.front.query;

import io.stratagraph.model.StratagraphException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import org.apache.commons.text.StringEscapeUtils;

/** Reads the tokens of a gremlin-lang script on demand. Whitespace and {@code //} comments precede any token. */
final class ScriptScanner {
    /** What {@link #peek} returns after the last token. */
    static final int END = -1;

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

    /** Returns the first character of the next token. */
    int peek() {
        while (position < text.length()) {
            char next = text.charAt(position);
            if (next == '/' && text.startsWith("//", position)) {
                int lineEnd = text.indexOf('\n', position);
                position = lineEnd < 0 ? text.length() : lineEnd;
            } else if (next <= ' ' && Character.isWhitespace(next)) {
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
        return isDigit(next) || next == '-' || next == '+';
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
                escaped = true;
                end++;
            } else if (next == quote) {
                String content = text.substring(position + 1, end);
                String value = escaped ? unescapeString(content) : content;
                position = end + 1;
                return value;
            }
        }
        throw newSyntaxError("the string has no closing quote");
    }

    private String unescapeString(String content) {
        try {
            return StringEscapeUtils.unescapeJava(content);
        } catch (IllegalArgumentException e) {
            throw newSyntaxError("the string has an invalid escape sequence");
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
            return parseNumber(text.substring(start, position).replace("_", "").toLowerCase(Locale.ROOT));
        } catch (NumberFormatException | ArithmeticException e) {
            position = start;
            throw newSyntaxError("the number is malformed or out of range for its type");
        }
    }

    private boolean continuesNumber(int start) {
        char next = text.charAt(position);
        if (next == '.') {
            return position + 1 < text.length() && isDigit(text.charAt(position + 1));
        }
        if (next == '-' || next == '+') {
            return position > start + 1 && Character.toLowerCase(text.charAt(position - 1)) == 'e';
        }
        return next == '_' || Character.isLetterOrDigit(next);
    }

    private static Number parseNumber(String literal) {
        if (literal.equals("-infinity") || literal.equals("+infinity")) {
            return literal.charAt(0) == '-' ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
        }
        char suffix = literal.charAt(literal.length() - 1);
        String digits = literal.substring(0, literal.length() - 1);
        boolean hexadecimal = literal.contains("0x");
        if (!hexadecimal && (literal.contains(".") || literal.contains("e") || "fdm".indexOf(suffix) >= 0)) {
            return switch (suffix) {
                case 'm' -> new BigDecimal(digits);
                case 'f' -> Float.valueOf(digits);
                default -> Double.valueOf(literal);
            };
        }
        return switch (suffix) {
            case 'b' -> Byte.decode(digits);
            case 's' -> Short.decode(digits);
            case 'i' -> Integer.decode(digits);
            case 'l' -> Long.decode(digits);
            case 'n' -> new BigInteger(digits);
            default -> parseNarrowestInteger(literal, hexadecimal);
        };
    }

    private static Number parseNarrowestInteger(String literal, boolean hexadecimal) {
        long value;
        try {
            value = Long.decode(literal);
        } catch (NumberFormatException e) {
            return hexadecimal ? new BigInteger(literal.replace("0x", ""), 16) : new BigInteger(literal);
        }
        if (value == (int) value) {
            return (int) value;
        }
        return value;
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    StratagraphException newSyntaxError(String problem) {
        int lineStart = text.lastIndexOf('\n', position - 1) + 1;
        long line = text.chars().limit(lineStart).filter(next -> next == '\n').count() + 1;
        return StratagraphException.invalidRequest(
                "cannot parse the script at line %d, column %d: %s".formatted(line, position - lineStart + 1, problem));
    }
}
