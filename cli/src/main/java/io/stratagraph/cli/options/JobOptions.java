package io.stratagraph.cli.options;

import io.stratagraph.client.snapshot.ClusterSnapshot;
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

    /** Refuses an empty label in the option {@code optionName}, and an empty list, which would stand for all labels. */
    public void checkLabels(String optionName) {
        CommandLine.Model.OptionSpec option =
                command.commandLine().getParseResult().matchedOption(optionName);
        if (option != null
                && (option.<List<String>>getValue().isEmpty()
                        || option.<List<String>>getValue().contains(""))) {
            throw new CommandLine.ParameterException(command.commandLine(), optionName + " has an empty label");
        }
    }
}
