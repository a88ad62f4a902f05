package io.stratagraph.cli;

import io.stratagraph.client.load.ColumnNames;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options of {@code load} for CSV files that have no system columns. */
final class PlainCsvOptions {
    @Option(
            names = "--id-column",
            paramLabel = "NAME",
            description = "The column that has the id of a vertex or an edge.")
    private @Nullable String idColumn;

    @Option(names = "--label-column", paramLabel = "NAME", description = "The column that has the label.")
    private @Nullable String labelColumn;

    @Option(
            names = "--from-column",
            paramLabel = "NAME",
            description = "The column that has the id of an edge's source.")
    private @Nullable String fromColumn;

    @Option(names = "--to-column", paramLabel = "NAME", description = "The column that has the id of an edge's target.")
    private @Nullable String toColumn;

    @Option(names = "--label", paramLabel = "LABEL", description = "The label of the rows that have none.")
    private @Nullable String defaultLabel;

    ColumnNames toColumnNames(CommandLine commandLine) {
        Map<String, String> names = new TreeMap<>();
        names.compute("~id", (_, _) -> idColumn);
        names.compute("~label", (_, _) -> labelColumn);
        names.compute("~from", (_, _) -> fromColumn);
        names.compute("~to", (_, _) -> toColumn);
        if (names.values().stream().anyMatch(String::isBlank) || "".equals(defaultLabel)) {
            throw new ParameterException(commandLine, "A column name or --label is empty");
        }
        if (names.values().stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .distinct()
                        .count()
                < names.size()) {
            throw new ParameterException(commandLine, "Two options name the same column: " + names);
        }
        return new ColumnNames(names, defaultLabel);
    }
}
