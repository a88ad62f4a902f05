package io.stratagraph.client.load;

import io.stratagraph.model.StratagraphException;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A system column of Neptune's openCypher format, whose names are case-sensitive.
 *
 * @param systemColumn its counterpart in the Gremlin format
 * @param propertyKey the property that also holds the id, as {@code name} in {@code name:ID}; empty if there is none
 */
record OpenCypherColumn(String systemColumn, String propertyKey) {
    /** Matches the id columns, of which every header has one. */
    static final String ID_NAMES = "(?-i:(?:[^,;\\t|\":]*:ID|:START_ID|:END_ID)(?:\\([^()]*\\))?)";

    private static final Pattern ID_NAME = Pattern.compile(ID_NAMES);

    private static final Map<String, String> SYSTEM_COLUMNS = Map.of(
            "ID",
            CsvHeader.ID,
            "LABEL",
            CsvHeader.LABEL,
            "TYPE",
            CsvHeader.LABEL,
            "START_ID",
            CsvHeader.FROM,
            "END_ID",
            CsvHeader.TO);

    private static final Pattern NAME = Pattern.compile("(?<key>[^:]*(?<!\\\\)(?=:ID)|):(?<kind>"
            + String.join("|", SYSTEM_COLUMNS.keySet()) + ")(?<space>\\([^()]*\\))?");

    /** Returns null if {@code name} is no such column. Throws {@code INVALID_REQUEST} if it names an id space. */
    static @Nullable OpenCypherColumn tryParse(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return null;
        }
        if (parts.group("space") != null) {
            throw StratagraphException.invalidRequest(
                    "the column header \"%s\" has an id space, but all vertices share one; make the ids distinct, and remove %s from the header"
                            .formatted(name, parts.group("space")));
        }
        return new OpenCypherColumn(
                Objects.requireNonNull(SYSTEM_COLUMNS.get(parts.group("kind"))), parts.group("key"));
    }

    /** Returns the name of the id column {@code systemColumn} in this format. */
    static String getName(String systemColumn) {
        return switch (systemColumn) {
            case CsvHeader.FROM -> ":START_ID";
            case CsvHeader.TO -> ":END_ID";
            default -> ":ID";
        };
    }

    static boolean isIdName(String name) {
        return name.contains("ID") && ID_NAME.matcher(name).matches();
    }

    /** Returns whether {@code row} has an id column of this format, as a header does. Quotes that another value lacks make it a value. */
    static boolean isHeader(CsvRow row) {
        for (int position = 0; position < row.fields().size(); position++) {
            String field = row.fields().get(position);
            if (field != null && !row.escapedPositions().get(position) && isIdName(field)) {
                return true;
            }
        }
        return false;
    }
}
