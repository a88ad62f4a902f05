package io.stratagraph.bench;

import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.report.Latencies;
import io.stratagraph.bench.run.HotKeyBenchmark;
import io.stratagraph.cli.OutputOptions;
import java.time.Duration;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "hot-keys",
        description = "Time writes and reads of one vertex, then increments of one counter. Adds vertices and edges.")
@SuppressWarnings("NullAway.Init")
final class BenchHotKeysCommand implements Callable<Integer> {
    private static final int MAX_RATE = 100_000;
    private static final int MAX_SECONDS = 600;
    private static final int CONNECTIONS_PER_ENDPOINT = 4;

    @Option(
            names = "--write-rate",
            description = "Writes of the vertex per second; 0 skips (default: ${DEFAULT-VALUE}).")
    private int writeRate = 5_000;

    @Option(names = "--read-rate", description = "Reads of the vertex per second (default: ${DEFAULT-VALUE}).")
    private int readRate = 1_000;

    @Option(names = "--increment-rate", description = "Increments per second; 0 skips (default: ${DEFAULT-VALUE}).")
    private int incrementRate = 1_000;

    @Option(names = "--warm-up", description = "Unmeasured seconds before each part (default: ${DEFAULT-VALUE}).")
    private int warmUpSeconds = 15;

    @Option(names = "--duration", description = "Measured seconds of each part (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 20;

    @Mixin
    private ServerOptions serverOptions;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() {
        OptionRanges.requireWithin(command, "--write-rate", writeRate, 0, MAX_RATE);
        OptionRanges.requireWithin(command, "--read-rate", readRate, 1, MAX_RATE);
        OptionRanges.requireWithin(command, "--increment-rate", incrementRate, 0, MAX_RATE);
        OptionRanges.requireWithin(command, "--warm-up", warmUpSeconds, 0, MAX_SECONDS);
        OptionRanges.requireWithin(command, "--duration", durationSeconds, 1, MAX_SECONDS);
        HotKeyBenchmark.Report report;
        try (StockSender sender = new StockSender(serverOptions.toServers(), CONNECTIONS_PER_ENDPOINT)) {
            HotKeyBenchmark benchmark =
                    new HotKeyBenchmark(sender, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(durationSeconds));
            if (writeRate > 0) {
                benchmark.runBlindWrites(writeRate, readRate);
            }
            if (incrementRate > 0) {
                benchmark.runIncrements(incrementRate);
            }
            report = benchmark.getReport();
        }
        StringJoiner text = new StringJoiner("\n").add(Latencies.Summary.HEADER);
        report.rows().forEach(row -> text.add(row.latencies().formatRow(row.operation())));
        report.wrongAnswers().forEach(wrongAnswer -> text.add("Wrong answer: " + wrongAnswer));
        output.printResult(report, text.toString());
        return report.wrongAnswers().isEmpty() ? 0 : 1;
    }
}
