package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.report.ClusterMonitor;
import io.stratagraph.bench.report.ProcessMonitor;
import io.stratagraph.bench.report.ReportFormatter;
import io.stratagraph.bench.report.ResourceMonitor;
import io.stratagraph.bench.report.RunReport;
import io.stratagraph.bench.run.Benchmark;
import io.stratagraph.bench.run.RateSearch;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.cli.options.OutputOptions;
import io.stratagraph.model.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        showDefaultValues = true,
        description =
                "Send the benchmark's traffic at a fixed rate and check every answer. Exits with 1 on a wrong answer.")
@SuppressWarnings("NullAway.Init")
final class BenchRunCommand implements Callable<Integer> {
    /** The runs of a rate search, and the fastest one within the limits. */
    record SearchReport(@Nullable RunReport best, List<RunReport> runs) {}

    @Option(
            names = "--find-max-rate",
            description = "Starting at --rate, search for the highest rate within the limits.")
    private boolean findsMaxRate;

    @Option(
            names = "--mix",
            description = "Fail unless the graph was loaded for this mix. The traffic always follows the graph's.")
    private @Nullable Mix mix;

    @Option(names = "--windows", description = "Also report each second's percentiles and failures.")
    private boolean recordsWindows;

    @Option(names = "--generator-index", paramLabel = "I", description = "This process's number, from 0.")
    private int generatorIndex;

    @Option(
            names = "--generator-count",
            paramLabel = "N",
            description = "Processes that share the run, all with the same options.")
    private int generatorCount = 1;

    @Option(
            names = "--pids",
            split = ",",
            paramLabel = "NAME=PID",
            description = "Measure these local processes instead of reading /metrics, for other servers.")
    private @Nullable Map<String, Long> pidsByName;

    @Option(
            names = "--ignore-wrong-answers",
            description = "Only count wrong answers, for a server that promises less.")
    private boolean ignoresWrongAnswers;

    @Mixin
    private TrafficOptions traffic;

    @Mixin
    private ServerOptions serverOptions;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws InterruptedException {
        validateOptions();
        RunSettings settings =
                traffic.toSettings(serverOptions.toServers(), generatorIndex, generatorCount, recordsWindows);
        try (Benchmark benchmark = new Benchmark(settings, createMonitor(), output::printProgress)) {
            Mix loadedMix = benchmark.getDataset().getSpec().mix();
            if (mix != null && mix != loadedMix) {
                throw new CommandException(
                        "The graph was loaded for mix=%s; run `bench load --mix %s` on an empty cluster"
                                .formatted(loadedMix, mix));
            }
            if (findsMaxRate) {
                return findMaxRate(benchmark);
            }
            RunReport report = runOnce(benchmark, traffic.getRate());
            output.printResult(report, ReportFormatter.formatReport(report));
            return isFailed(report) ? 1 : 0;
        }
    }

    private void validateOptions() {
        requireWithin(command, "--generator-count", generatorCount, 1, RunSettings.MAX_GENERATOR_COUNT);
        requireWithin(command, "--generator-index", generatorIndex, 0, generatorCount - 1L);
        if (findsMaxRate && generatorCount > 1) {
            throw new ParameterException(command.commandLine(), "--find-max-rate needs --generator-count=1");
        }
    }

    /** Only generator 0 reads the metrics, so that the servers do not pay for one scrape per generator. */
    private ResourceMonitor createMonitor() {
        if (pidsByName != null) {
            return new ProcessMonitor(pidsByName);
        }
        return generatorIndex == 0
                ? new ClusterMonitor(serverOptions.createAdminClient())
                : new ProcessMonitor(Map.of());
    }

    private RunReport runOnce(Benchmark benchmark, int runRate) throws InterruptedException {
        return RunReport.create(benchmark.run(runRate), ignoresWrongAnswers, traffic::getLatencyLimitMillis);
    }

    private boolean isFailed(RunReport report) {
        return report.wrongAnswerCount() > 0 && !ignoresWrongAnswers;
    }

    private int findMaxRate(Benchmark benchmark) throws InterruptedException {
        RateSearch search = new RateSearch(traffic.getRate());
        List<RunReport> runs = new ArrayList<>();
        RunReport best = null;
        for (OptionalInt nextRate = OptionalInt.of(traffic.getRate()); nextRate.isPresent(); ) {
            RunReport report = runOnce(benchmark, nextRate.getAsInt());
            runs.add(report);
            output.printProgress(ReportFormatter.formatHeadline(report));
            if (isFailed(report)) {
                output.printResult(new SearchReport(null, runs), ReportFormatter.formatReport(report));
                return 1;
            }
            best = report.withinLimits() ? report : best;
            nextRate = search.recordResult(report.offeredRate(), report.withinLimits());
        }
        output.printResult(
                new SearchReport(best, runs),
                best == null ? "No rate was within the limits." : ReportFormatter.formatReport(best));
        return best == null ? 1 : 0;
    }
}
