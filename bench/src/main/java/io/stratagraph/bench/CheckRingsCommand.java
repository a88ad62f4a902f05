package io.stratagraph.bench;

import io.stratagraph.bench.check.RingChecker;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.cli.options.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "check-rings",
        description =
                "Check that the output of `components` has each generated ring in one component. Exits with 1 otherwise.")
@SuppressWarnings("NullAway.Init")
final class CheckRingsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The CSV output, for a graph with integer ids.")
    private Path file;

    @Option(names = "--edges", required = true, paramLabel = "N", description = "As given to `bench load`.")
    private long edgeCount;

    @Option(names = "--seed", description = "As given to `bench load` (default: ${DEFAULT-VALUE}).")
    private long seed = 1;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        OptionRanges.requireWithin(
                command, "--edges", edgeCount, DatasetSpec.MIN_EDGE_COUNT, DatasetSpec.MAX_EDGE_COUNT);
        try (Stream<String> lines = Files.lines(file)) {
            RingChecker.Result result =
                    RingChecker.checkRings(new Dataset(new DatasetSpec(edgeCount, seed, IdFormat.INTEGER)), lines);
            output.printResult(result, "Found %d of %d rings.".formatted(result.foundCount(), result.ringCount()));
            return result.foundCount() == result.ringCount() ? 0 : 1;
        }
    }
}
