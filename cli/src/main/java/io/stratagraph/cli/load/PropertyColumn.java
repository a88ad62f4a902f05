package io.stratagraph.cli.load;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A column with the header {@code key:type(cardinality)[]}, in which everything after the key is optional. */
record PropertyColumn(int position, String key, ColumnType type, boolean isSingle, boolean isArray) {
    private static final Pattern HEADER = Pattern.compile(
            "(?<key>(?:\\\\:|[^:])+?)(?:\\s*:\\s*(?<type>\\w+)\\s*(?:\\((?<cardinality>\\w+)\\))?(?<array>\\[])?)?");
    private static final Pattern ARRAY_SEPARATOR = Pattern.compile("(?<!\\\\);");
    private static final int MAX_QUOTED_LENGTH = 60;

    static PropertyColumn parseHeader(int position, String header, boolean isEdgeFile) {
        Matcher matcher = HEADER.matcher(header);
        if (!matcher.matches()) {
            throw createHeaderError(
                    header, "expected name:type(cardinality)[], with a colon in the name written as \\:");
        }
        ColumnType type =
                matcher.group("type") == null ? ColumnType.STRING : ColumnType.findByName(matcher.group("type"));
        if (type == null) {
            throw createHeaderError(
                    header, "the type must be Bool, Byte, Short, Int, Long, Float, Double, String, Date or Datetime");
        }
        String cardinality = matcher.group("cardinality");
        boolean isSingle = cardinality == null ? isEdgeFile : cardinality.equalsIgnoreCase("single");
        boolean isArray = matcher.group("array") != null;
        if (cardinality != null && !isSingle && !cardinality.equalsIgnoreCase("set")) {
            throw createHeaderError(header, "the cardinality must be single or set");
        }
        if (isEdgeFile && (isArray || !isSingle)) {
            throw createHeaderError(header, "an edge property has one value, so it cannot be an array or a set");
        }
        if (isSingle && isArray) {
            throw createHeaderError(header, "an array cannot have the cardinality single");
        }
        return new PropertyColumn(position, matcher.group("key").replace("\\:", ":"), type, isSingle, isArray);
    }

    /** Returns the values in {@code field}. An empty field is a value only in a string column that is no array. */
    List<Object> parseValues(String field) {
        if (!isArray) {
            String text = type == ColumnType.STRING ? field : field.strip();
            return text.isEmpty() && type != ColumnType.STRING ? List.of() : List.of(parseValue(text));
        }
        List<Object> values = new ArrayList<>();
        for (String element : ARRAY_SEPARATOR.split(field, -1)) {
            if (!element.isBlank()) {
                values.add(parseValue(element.strip().replace("\\;", ";")));
            }
        }
        return values;
    }

    private Object parseValue(String text) {
        Object value = type.tryParse(text);
        if (value == null) {
            throw StratagraphException.invalidRequest("column \"%s\" has the value \"%s\", expected %s"
                    .formatted(
                            key,
                            text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH)),
                            type.getExpectedForm()));
        }
        return value;
    }

    private static StratagraphException createHeaderError(String header, String problem) {
        return StratagraphException.invalidRequest(
                "the column header \"%s\" is invalid: %s".formatted(header, problem));
    }
}
