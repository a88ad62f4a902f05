package io.stratagraph.client.load;

import io.stratagraph.client.load.CsvOptions.Cardinality;
import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column with the header {@code key:type(cardinality)[]}, in which everything after the key is optional.
 *
 * @param cardinality null if neither the header nor an option names one. Its value is then loaded as a single one, and is never a replacement
 */
record PropertyColumn(
        int position,
        String key,
        ColumnType type,
        @Nullable Cardinality cardinality,
        boolean isArray,
        boolean roundsNumbers) {
    /** Without a type, other words in parentheses belong to the key, as in {@code amount (EUR)}. */
    private static final Pattern HEADER = Pattern.compile(
            "(?is)(?<key>[^:].*?)(?:\\s*+(?<!\\\\):\\s*+(?<type>\\w++))?(?:\\s*+\\((?<cardinality>single|set|list)\\))?(?<array>\\s*+\\[])?");

    private static final Pattern UNESCAPED_COLON = Pattern.compile("(?<!\\\\):");

    /** Control and format characters, except the joiners that some scripts need, and a space at either end. */
    private static final Pattern INVISIBLE_CHARACTER =
            Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\\x{200C}\\x{200D}]]|^\\p{Z}|\\p{Z}$");

    /** A system column's name, or a part of the syntax, in a position where it has no effect. */
    private static final Pattern MISPLACED_SYNTAX =
            Pattern.compile("(?i)~(?:id|label|from|to)\\b|\\[]$|\\(\\s*+(?:single|set|list)\\s*+\\)");

    /** Another notation for a type, a cardinality or an array, or another field separator. A type disambiguates these. */
    private static final Pattern UNKNOWN_SYNTAX = Pattern.compile(
            "(?i)[\\[\\]{}<>;|,\"]|\\S\\(|\\((?:bool|boolean|byte|short|int|integer|long|float|double|string|date|datetime)\\)");

    static final Pattern ARRAY_SEPARATOR = Pattern.compile("(?<!\\\\);");
    private static final int MAX_HEADER_LENGTH = 4_096;
    private static final int MAX_QUOTED_LENGTH = 60;

    static PropertyColumn parseHeader(int position, String header, boolean isEdgeFile, CsvOptions options) {
        if (header.length() > MAX_HEADER_LENGTH) {
            throw createHeaderError(abbreviateText(header), "it is longer than " + MAX_HEADER_LENGTH + " characters");
        }
        Matcher matcher = HEADER.matcher(header);
        if (!matcher.matches() || UNESCAPED_COLON.matcher(matcher.group("key")).find()) {
            throw createHeaderError(
                    header,
                    "expected name:type(cardinality)[]; the cardinality must be single or set, and a colon in the name is written as \\:");
        }
        ColumnType type =
                matcher.group("type") == null ? ColumnType.STRING : ColumnType.findByName(matcher.group("type"));
        if (type == null) {
            throw createHeaderError(
                    header, "the type must be Bool, Byte, Short, Int, Long, Float, Double, String, Date or Datetime");
        }
        String cardinality = matcher.group("cardinality");
        boolean isArray = matcher.group("array") != null;
        boolean isSingle = cardinality == null
                ? isEdgeFile || (!isArray && options.defaultCardinality() == Cardinality.SINGLE)
                : cardinality.equalsIgnoreCase("single");
        if (cardinality != null && !isSingle && !cardinality.equalsIgnoreCase("set")) {
            throw createHeaderError(header, "the cardinality must be single or set");
        }
        if (isEdgeFile && (isArray || !isSingle)) {
            throw createHeaderError(header, "an edge property has one value, so it cannot be an array or a set");
        }
        if (isSingle && isArray) {
            throw createHeaderError(header, "an array cannot have the cardinality single");
        }
        String key = matcher.group("key").replace("\\:", ":");
        checkKey(header, key, matcher.group("type") != null);
        if (cardinality != null || isSingle || isArray || options.defaultCardinality() != null) {
            return new PropertyColumn(
                    position,
                    key,
                    type,
                    isSingle ? Cardinality.SINGLE : Cardinality.SET,
                    isArray,
                    options.roundsNumbers());
        }
        if (options.replacesSingleValues()) {
            throw createHeaderError(
                    header,
                    "with --update-single it needs a cardinality. To replace the stored values, append (single) or pass --default-cardinality single;"
                            + " to add to them, append (set) or pass --default-cardinality set");
        }
        return new PropertyColumn(position, key, type, null, false, options.roundsNumbers());
    }

    /** Returns whether the header may have another column with this key. An export has one for each type of its values. */
    boolean isRepeatable() {
        return cardinality != Cardinality.SINGLE;
    }

    boolean isSingle() {
        return cardinality != Cardinality.SET;
    }

    /** Refuses a key that more likely comes from a mistake in the header than from the name of a property. */
    private static void checkKey(String header, String key, boolean hasType) {
        Matcher invisible = INVISIBLE_CHARACTER.matcher(key);
        if (invisible.find()) {
            throw createHeaderError(
                    header,
                    "the name has the invisible character U+%04X".formatted(key.codePointAt(invisible.start())));
        }
        if (MISPLACED_SYNTAX.matcher(key).find()) {
            throw createHeaderError(
                    header, "expected a system column alone, or name:type(cardinality)[] in this order");
        }
        if (!hasType && UNKNOWN_SYNTAX.matcher(key).find()) {
            throw createHeaderError(
                    header,
                    "expected name:type(cardinality)[]; if the punctuation is part of the name, append :String to the name");
        }
    }

    /** Returns the values in {@code field}. An empty field is a value only in a string column that is no array. */
    List<Object> parseValues(String field) {
        if (!isArray) {
            String text = type == ColumnType.STRING ? field : field.strip();
            return text.isEmpty() && type != ColumnType.STRING ? List.of() : List.of(parseValue(text));
        }
        return splitArray(field).stream().map(this::parseValue).toList();
    }

    /** Returns the items of {@code field} that are not blank. */
    static List<String> splitArray(String field) {
        List<String> values = new ArrayList<>();
        for (String element : ARRAY_SEPARATOR.split(field, -1)) {
            if (!element.isBlank()) {
                values.add(element.strip().replace("\\;", ";"));
            }
        }
        return values;
    }

    private Object parseValue(String text) {
        String normalizedText = type.normalizeSpelling(text);
        Object value = type.tryParse(normalizedText);
        if (value == null) {
            throw StratagraphException.invalidRequest("column \"%s\" has the value \"%s\", expected %s"
                    .formatted(key, abbreviateText(text), type.getExpectedForm()));
        }
        if (!roundsNumbers && type.isRounded(normalizedText, value)) {
            throw StratagraphException.invalidRequest(
                    "column \"%s\" has the value \"%s\", which its type would round to %s; use a type that holds it, or pass --round-numbers"
                            .formatted(key, abbreviateText(text), value));
        }
        return value;
    }

    private static String abbreviateText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH));
    }

    private static StratagraphException createHeaderError(String header, String problem) {
        return StratagraphException.invalidRequest(
                "the column header \"%s\" is invalid: %s".formatted(header, problem));
    }
}
