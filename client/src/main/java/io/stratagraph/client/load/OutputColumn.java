package io.stratagraph.client.load;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.PropertyValue;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A property column in Neptune's format that {@link PropertyColumn} reads back exactly. */
record OutputColumn(String key, String typeName, boolean isArray) {
    private static final int MAX_YEAR = 9999;

    /** Returns the column for the only value of {@code key}, or null if no column holds it. */
    static @Nullable OutputColumn findForValue(String key, Object value) {
        String typeName = findTypeName(value);
        return typeName == null ? null : new OutputColumn(key, typeName, false);
    }

    /** Returns the column for all values of a vertex property, or null if no column holds them. */
    static @Nullable OutputColumn findForValues(String key, List<PropertyValue> values) {
        String typeName = findTypeName(values.getFirst().value());
        for (PropertyValue value : values) {
            if (value.id() != null
                    || !value.metaProperties().isEmpty()
                    || !Objects.equals(typeName, findTypeName(value.value()))) {
                return null;
            }
        }
        boolean isArray = values.size() > 1;
        return typeName == null || (isArray && !fitsArray(values)) ? null : new OutputColumn(key, typeName, isArray);
    }

    static String formatValue(Object value) {
        return value instanceof OffsetDateTime date
                ? DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(date)
                : value.toString();
    }

    static String formatValues(List<PropertyValue> values) {
        return values.size() == 1
                ? formatValue(values.getFirst().value())
                : values.stream()
                        .map(value -> formatValue(value.value()).replace(";", "\\;"))
                        .collect(Collectors.joining(";"));
    }

    String formatHeader() {
        return key.replace(":", "\\:") + ":" + typeName + (isArray ? "[]" : "");
    }

    /** Returns false if the loader would refuse the header, or read another key from it. */
    boolean hasExactHeader() {
        try {
            return key.indexOf('~') < 0
                    && PropertyColumn.parseHeader(0, formatHeader().strip(), false, CsvOptions.DEFAULT)
                            .key()
                            .equals(key);
        } catch (StratagraphException invalidHeader) {
            return false;
        }
    }

    private static @Nullable String findTypeName(Object value) {
        return switch (value) {
            case Long _ -> "Long";
            case String _ -> "String";
            case Double _ -> "Double";
            case Boolean _ -> "Bool";
            case Integer _ -> "Int";
            case Float _ -> "Float";
            case Short _ -> "Short";
            case Byte _ -> "Byte";
            case OffsetDateTime date
            when date.getOffset().equals(ZoneOffset.UTC) && date.getYear() >= 0 && date.getYear() <= MAX_YEAR -> "Date";
            default -> null;
        };
    }

    /** The loader strips the items of an array, and drops those that are blank or equal to an earlier one, as -0.0 is to 0.0. */
    private static boolean fitsArray(List<PropertyValue> values) {
        Set<String> items = new HashSet<>();
        return values.stream()
                .map(value -> formatValue(value.value()))
                .allMatch(item -> !item.isEmpty()
                        && item.equals(item.strip())
                        && !item.endsWith("\\")
                        && !item.equals("-0.0")
                        && items.add(item));
    }
}
