package io.stratagraph.client.load;

import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that plain CSV files use, in any letter case, for the system columns.
 *
 * @param namesBySystemColumn such as {@code account_id} under {@code ~id}
 * @param defaultLabel the label of the rows that have none, or null
 */
public record ColumnNames(
        Map<String, String> namesBySystemColumn, @Nullable String defaultLabel) {
    public static final ColumnNames NONE = new ColumnNames(Map.of(), null);

    /** Returns the name that an option gives to {@code systemColumn}, or else {@code systemColumn}. */
    String getName(String systemColumn) {
        return namesBySystemColumn.getOrDefault(systemColumn, systemColumn);
    }

    /** Returns the system column that {@code name} stands for, or else {@code name}. */
    String resolveName(String name) {
        for (Map.Entry<String, String> entry : namesBySystemColumn.entrySet()) {
            if (entry.getValue().equalsIgnoreCase(name)) {
                return entry.getKey();
            }
        }
        return name;
    }

    /** Returns a pattern like {@link CsvRow#SYSTEM_COLUMN} that finds these names too, and those of openCypher unless the id column has a plain name. */
    Pattern createHeaderPattern() {
        return CsvRow.createFieldPattern(Stream.concat(
                        namesBySystemColumn.containsKey(CsvHeader.ID)
                                ? Stream.of(CsvRow.SYSTEM_NAMES)
                                : Stream.of(CsvRow.SYSTEM_NAMES, OpenCypherColumn.ID_NAMES),
                        namesBySystemColumn.values().stream().map(Pattern::quote))
                .collect(Collectors.joining("|")));
    }
}
