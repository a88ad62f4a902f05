package io.stratagraph.cli;

import io.stratagraph.cli.options.JobOptions;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.client.components.ComponentFinder;
import io.stratagraph.client.components.ComponentPrinter;
import io.stratagraph.client.components.ComponentWriter;
import io.stratagraph.client.components.Components;
import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.client.snapshot.LabelSearch;
import io.stratagraph.model.CommandException;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code components} command. */
@Command(
        name = "components",
        description = "Find all connected components at one snapshot, and print their vertices as CSV.")
@SuppressWarnings("NullAway.Init")
final class ComponentsCommand implements Callable<Integer> {
    @Option(
            names = "--edge-labels",
            required = true,
            paramLabel = "A,B",
            description = "The edges that connect vertices, in either direction.")
    private List<String> edgeLabelLists;

    @Option(
            names = "--max-degree",
            paramLabel = "N",
            description = "Leave out the vertices with more than N of those edges (default: no limit).")
    private int maxDegree = Integer.MAX_VALUE;

    @Option(
            names = "--min-size",
            paramLabel = "N",
            description = "Leave out the components with fewer than N vertices (default: ${DEFAULT-VALUE}).")
    private int minSize = 2;

    @Option(
            names = "--write-property",
            paramLabel = "KEY",
            description =
                    "Store each printed vertex's component in this property, and remove it from all other vertices.")
    private @Nullable String propertyKey;

    @Mixin
    private JobOptions job;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        List<String> edgeLabels = job.parseLabels("--edge-labels", edgeLabelLists);
        ClusterSnapshot.Connection connection = job.openConnection(output);
        Components components;
        List<String> unknownLabels;
        try (ClusterSnapshot snapshot = ClusterSnapshot.pinSnapshot(connection)) {
            unknownLabels = LabelSearch.findUnknownLabels(snapshot, ElementKind.EDGES, edgeLabels);
            if (propertyKey != null && !unknownLabels.isEmpty()) {
                throw new CommandException(
                        "Nothing was changed, because no edge has one of labels=%s. Correct or omit them"
                                .formatted(unknownLabels));
            }
            components = ComponentFinder.findComponents(
                    snapshot,
                    new ComponentFinder.Options(edgeLabels, maxDegree, minSize, propertyKey),
                    output::printProgress);
        }
        Components.Summary summary = components.getSummary();
        output.printProgress(formatSummary(summary));
        unknownLabels.forEach(label -> output.printProgress("No edge has label=%s; is it mistyped?".formatted(label)));
        printComponents(components);
        if (propertyKey != null) {
            int removedCount = new ComponentWriter(components, propertyKey).writeProperty(connection);
            output.printProgress(String.format(
                    Locale.ROOT,
                    "Set property=%s on %,d vertices and removed it from %,d.",
                    propertyKey,
                    summary.vertexCount(),
                    removedCount));
        }
        return 0;
    }

    private void checkOptions() {
        if (maxDegree < 0 || minSize < 1) {
            throw new ParameterException(
                    command.commandLine(), "--max-degree must be at least 0, and --min-size at least 1");
        }
        if (propertyKey != null && (propertyKey.isEmpty() || propertyKey.startsWith("~"))) {
            throw new ParameterException(command.commandLine(), "--write-property must not be empty or start with ~");
        }
    }

    private void printComponents(Components components) throws IOException {
        PrintWriter standardOutput = command.commandLine().getOut();
        ComponentPrinter printer = new ComponentPrinter(components);
        if (output.isJson()) {
            printer.printJson(standardOutput);
        } else {
            printer.printCsv(standardOutput);
        }
        if (standardOutput.checkError()) {
            throw new CommandException("Cannot write to standard output, so the list of components is incomplete");
        }
    }

    private static String formatSummary(Components.Summary summary) {
        return String.format(
                Locale.ROOT,
                "Found %,d components with %,d vertices over %,d edges; the largest has %,d. Left out %,d hubs.",
                summary.componentCount(),
                summary.vertexCount(),
                summary.edgeCount(),
                summary.largestSize(),
                summary.hubCount());
    }
}
