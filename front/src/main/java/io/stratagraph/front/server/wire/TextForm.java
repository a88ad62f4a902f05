package io.stratagraph.front.server.wire;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The plain spellings of literals, which have one meaning in JSON, in a script, and in a script inside JSON. A quoted form is the text between
 * two quotes, without a quote, an escape sequence or a control character. A number is decimal, without a leading zero or an exponent.
 */
public enum TextForm implements Literal.Form {
    STRING,
    UUID_TEXT,
    DATE_TIME,
    INTEGER,

    /** A {@code Long} only because it exceeds an {@code Integer}. */
    LARGE_INTEGER,

    /** A {@code Long} because of its suffix or its type tag, which is not part of the form. */
    LONG,

    /** A {@code Date} because of its type tag. */
    DATE_MILLIS,
    DOUBLE;

    private static final List<TextForm> QUOTED_FORMS = List.of(STRING, UUID_TEXT, DATE_TIME);
    private static final int MAX_INTEGER_DIGITS = 19;
    private static final int MAX_DOUBLE_LENGTH = 40;
    private static final int UUID_LENGTH = 36;
    private static final int MAX_TAG_LENGTH = 40;
    private static final Pattern LONG_TAG = Pattern.compile("\"g:Int64\"\\s*,\\s*\"@value\"\\s*:\\s*$");
    private static final Pattern DATE_TAG = Pattern.compile("\"g:Date\"\\s*,\\s*\"@value\"\\s*:\\s*$");
    private static final Pattern ISO_DATE_TIME =
            Pattern.compile("[1-9]\\d{3}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,9})?(?:Z|[+-]\\d\\d:\\d\\d)");

    /**
     * Returns whatever may be a literal among the {@code bytes} in [start, end), by its start. It parses neither language, so some are part of a
     * string or a comment, or lie between two strings.
     */
    static List<Literal> findCandidates(byte[] bytes, int start, int end) {
        List<Literal> candidates = new ArrayList<>();
        for (int position = start + 1; position < end; position++) {
            byte previous = bytes[position - 1];
            if (isQuote(previous)) {
                for (TextForm form : QUOTED_FORMS) {
                    form.addCandidate(bytes, position, end, candidates);
                }
            } else if ("([{,: \t\r\n".indexOf(previous) >= 0 && (isDigit(bytes[position]) || bytes[position] == '-')) {
                int numberEnd = INTEGER.findEnd(bytes, position, end);
                int tagStart = Math.max(start, position - MAX_TAG_LENGTH);
                String tag = decodeAscii(bytes, tagStart, position);
                boolean hasSuffix = numberEnd < end && Character.toLowerCase(bytes[numberEnd]) == 'l';
                List<TextForm> forms = (hasSuffix || LONG_TAG.matcher(tag).find())
                        ? List.of(LONG)
                        : DATE_TAG.matcher(tag).find() ? List.of(DATE_MILLIS) : List.of(INTEGER, LARGE_INTEGER, DOUBLE);
                for (TextForm form : forms) {
                    form.addCandidate(bytes, position, end, candidates);
                }
            }
        }
        return candidates;
    }

    private void addCandidate(byte[] bytes, int start, int limit, List<Literal> candidates) {
        int end = findEnd(bytes, start, limit);
        Object value = tryParse(bytes, start, end);
        if (value != null) {
            candidates.add(new Literal(this, start, end, value));
        }
    }

    /** Returns the end of the longest run of {@code bytes} from {@code start} on that can be part of this form, which is at most {@code limit}. */
    int findEnd(byte[] bytes, int start, int limit) {
        int end = start;
        if (compareTo(DATE_TIME) <= 0) {
            while (end < limit && !isQuote(bytes[end]) && bytes[end] != '\\' && (bytes[end] & 0xFF) >= ' ') {
                end++;
            }
            return end;
        }
        while (end < limit && (isDigit(bytes[end]) || bytes[end] == '.' || (end == start && bytes[end] == '-'))) {
            end++;
        }
        return end;
    }

    /** Returns the value of the {@code bytes} from {@code start} to their {@link #findEnd}, or null if they do not have this form. */
    @Nullable
    Object tryParse(byte[] bytes, int start, int end) {
        try {
            return switch (this) {
                case STRING -> {
                    String text = new String(bytes, start, end - start, StandardCharsets.UTF_8);
                    // The decoders differ in what they make of malformed UTF-8.
                    yield text.indexOf('\uFFFD') < 0 ? text : null;
                }
                case UUID_TEXT -> end - start == UUID_LENGTH ? tryParseUuid(decodeAscii(bytes, start, end)) : null;
                case DATE_TIME -> {
                    String text = decodeAscii(bytes, start, end);
                    yield ISO_DATE_TIME.matcher(text).matches() ? OffsetDateTime.parse(text) : null;
                }
                case INTEGER, LARGE_INTEGER, LONG, DATE_MILLIS -> tryParseInteger(bytes, start, end);
                case DOUBLE -> tryParseDouble(bytes, start, end);
            };
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
            return null;
        }
    }

    /** Returns the text of {@code probe}, which has the type of this form and is a plain value. */
    String formatValue(Object probe) {
        return switch (probe) {
            case Double number -> BigDecimal.valueOf(number).setScale(1).toPlainString();
            case Date date -> Long.toString(date.toInstant().toEpochMilli());
            case OffsetDateTime date -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(date);
            default -> probe.toString();
        };
    }

    private static @Nullable UUID tryParseUuid(String text) {
        UUID uuid = UUID.fromString(text);
        return uuid.toString().equalsIgnoreCase(text) ? uuid : null;
    }

    private @Nullable Object tryParseInteger(byte[] bytes, int start, int end) {
        int firstDigit = skipSign(bytes, start, end);
        if (skipInteger(bytes, firstDigit, end) != end
                || end - firstDigit > MAX_INTEGER_DIGITS
                || (firstDigit > start && bytes[firstDigit] == '0')) {
            return null;
        }
        long magnitude = 0;
        for (int position = firstDigit; position < end; position++) {
            magnitude = Math.addExact(Math.multiplyExact(magnitude, 10), bytes[position] - '0');
        }
        long value = firstDigit > start ? -magnitude : magnitude;
        return switch (this) {
            case INTEGER -> value == (int) value ? (Object) (int) value : null;
            case LARGE_INTEGER -> value == (int) value ? null : (Object) value;
            case DATE_MILLIS -> Date.from(Instant.ofEpochMilli(value));
            default -> (Object) value;
        };
    }

    private static @Nullable Double tryParseDouble(byte[] bytes, int start, int end) {
        int point = skipInteger(bytes, skipSign(bytes, start, end), end);
        return (point >= 0 && point + 1 < end && end - start <= MAX_DOUBLE_LENGTH)
                ? Double.valueOf(decodeAscii(bytes, start, end))
                : null;
    }

    private static int skipSign(byte[] bytes, int start, int end) {
        return start < end && bytes[start] == '-' ? start + 1 : start;
    }

    /** Returns the end of the digits at {@code start}, or -1 if there are none or they have a leading zero. */
    private static int skipInteger(byte[] bytes, int start, int end) {
        int position = start;
        while (position < end && isDigit(bytes[position])) {
            position++;
        }
        return (position == start || (bytes[start] == '0' && position > start + 1)) ? -1 : position;
    }

    private static String decodeAscii(byte[] bytes, int start, int end) {
        return new String(bytes, start, end - start, StandardCharsets.ISO_8859_1);
    }

    private static boolean isQuote(byte character) {
        return character == '\'' || character == '"';
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
