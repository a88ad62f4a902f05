package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.cache.CacheRatioBenchmark;
import io.stratagraph.bench.cache.CacheRatioReport;
import io.stratagraph.bench.cache.CacheRatioReport.CacheCase;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.traffic.StartKeys;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.model.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.commons.lang3.SystemUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "cache-ratio",
        showDefaultValues = true,
        description =
                "Compare a temporary cluster's throughput with all and with a third of its data cached. Needs Linux.")
@SuppressWarnings("NullAway.Init")
final class CacheRatioCommand implements Callable<Integer> {
    /** A smaller graph would leave a storage node less than 256 MiB of heap. */
    private static final long MIN_EDGE_COUNT = 20_000_000;

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "D",
            description = "Holds the temporary cluster, on the disk to measure.")
    private Path directory;

    @Option(names = "--edges", paramLabel = "N", description = "The number of edges.")
    private long edgeCount = 40_000_000;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first of 14 ports.")
    private int basePort = 13_000;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Traffic after each start of the cluster.")
    private int warmUpSeconds = 45;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured interval at each rate.")
    private int durationSeconds = 12;

    @Option(names = "--start-keys", paramLabel = "DISTRIBUTION", description = GeneratorOptions.START_KEYS_DESCRIPTION)
    private StartKeys startKeys = StartKeys.ZIPF;

    @Option(
            names = "--cases",
            split = ",",
            paramLabel = "CASE",
            description = "The cases to run: all_cached, third_cached, no_page_cache.")
    private Set<CacheCase> cases = EnumSet.allOf(CacheCase.class);

    @Option(
            names = "--rates",
            split = ",",
            paramLabel = "R",
            showDefaultValue = Visibility.NEVER,
            description = "The offered rates of every case, instead of its own.")
    private List<Integer> rates = List.of();

    @Option(names = "--keep-data", description = "Keep the loaded cluster in D, or use the one that was kept there.")
    private boolean keepsData;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireWithin(command, "--edges", edgeCount, MIN_EDGE_COUNT, DatasetSpec.MAX_EDGE_COUNT);
        requireWithin(command, "--base-port", basePort, 1, 65_000);
        requireWithin(command, "--warm-up", warmUpSeconds, 0, 3600);
        requireWithin(command, "--duration", durationSeconds, 1, 3600);
        rates.forEach(rate -> requireWithin(command, "--rates", rate, 1, 1_000_000));
        if (!SystemUtils.IS_OS_LINUX) {
            throw new CommandException("bench cache-ratio needs Linux, not os.name=" + SystemUtils.OS_NAME);
        }
        Path temporaryDirectory = Files.createTempDirectory(Files.createDirectories(directory), "cache-ratio-");
        CacheRatioBenchmark benchmark = new CacheRatioBenchmark(
                temporaryDirectory,
                new CacheRatioBenchmark.Settings(
                        edgeCount,
                        basePort,
                        warmUpSeconds,
                        durationSeconds,
                        startKeys,
                        cases,
                        rates,
                        keepsData ? directory.resolve("loaded-%d-edges-port-%d".formatted(edgeCount, basePort)) : null),
                command.commandLine().getErr());
        // The hook also runs after a failure or an interrupt.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteData(benchmark, temporaryDirectory)));
        CacheRatioReport report = benchmark.measureRatios();
        output.printResult(report, report.formatText());
        return report.runs().stream().allMatch(run -> run.wrongAnswerCount() == 0) ? 0 : 1;
    }

    private static void deleteData(CacheRatioBenchmark benchmark, Path temporaryDirectory) {
        try {
            benchmark.deleteClusters();
            Files.delete(temporaryDirectory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
