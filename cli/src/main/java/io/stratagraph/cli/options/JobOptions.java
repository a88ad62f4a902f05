package io.stratagraph.cli.options;

import io.stratagraph.client.snapshot.ClusterSnapshot;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.admin.LabelList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that reads a snapshot of the whole graph. */
public final class JobOptions {
    private static final int MAX_PARALLELISM = 256;

    @Mixin
    private EndpointOptions endpoint = new EndpointOptions();

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandLine.Model.CommandSpec command;

    private int parallelism;

    @Option(
            names = "--parallelism",
            paramLabel = "N",
            description = "The partitions to read at once (default: one per storage node, at least 2).")
    void setParallelism(int parallelism) {
        if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
            throw new CommandLine.ParameterException(
                    command.commandLine(),
                    "--parallelism=%d is outside the range 1 to %d".formatted(parallelism, MAX_PARALLELISM));
        }
        this.parallelism = parallelism;
    }

    /** Finds the front servers of the cluster at {@code --endpoint}. */
    public ClusterSnapshot.Connection openConnection(OutputOptions output) {
        return new ClusterSnapshot.Connection(endpoint.discoverServers(output), parallelism, output::printProgress);
    }

    /** Returns the labels of all {@code lists} of the option {@code optionName}. */
    public static List<String> parseLabels(CommandLine commandLine, String optionName, List<String> lists) {
        try {
            return lists.stream()
                    .flatMap(list -> LabelList.parseLabels(optionName, list).stream())
                    .toList();
        } catch (StratagraphException e) {
            throw new CommandLine.ParameterException(commandLine, e.getDetail(), e);
        }
    }

    public List<String> parseLabels(String optionName, List<String> lists) {
        return parseLabels(command.commandLine(), optionName, lists);
    }
}
