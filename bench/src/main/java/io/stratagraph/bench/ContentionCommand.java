package io.stratagraph.bench;

import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.contention.CheckedPayments;
import io.stratagraph.bench.contention.ContentionBenchmarks;
import io.stratagraph.bench.contention.ContentionReport;
import io.stratagraph.bench.contention.PacedStream;
import io.stratagraph.cli.options.OutputOptions;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What {@code bench hot-key}, {@code bench counter} and {@code bench checked-payments} share. */
@SuppressWarnings("NullAway.Init")
abstract class ContentionCommand implements Callable<Integer> {
    private static final int CONNECTIONS_PER_ENDPOINT = 4;

    @Command(name = "hot-key", showDefaultValues = true, description = "Write to one vertex while reading it.")
    static final class HotKey extends ContentionCommand {
        @Option(names = "--rate", paramLabel = "R", description = "Writes per second.")
        private int rate = 5_000;

        @Option(names = "--read-rate", paramLabel = "R", description = "Reads per second.")
        private int readRate = 1_000;

        @Override
        ContentionReport runBenchmark(StockSender sender) {
            return ContentionBenchmarks.runHotKey(
                    sender, createStream("--rate", rate), createStream("--read-rate", readRate));
        }
    }

    @Command(name = "counter", showDefaultValues = true, description = "Increment one property from all front servers.")
    static final class Counter extends ContentionCommand {
        @Option(names = "--rate", paramLabel = "R", description = "Increments per second.")
        private int rate = 1_000;

        @Override
        ContentionReport runBenchmark(StockSender sender) {
            return ContentionBenchmarks.runCounter(sender, createStream("--rate", rate));
        }
    }

    @Command(
            name = "checked-payments",
            showDefaultValues = true,
            description = "Pay one seller after reading its payments.")
    static final class Payments extends ContentionCommand {
        @Option(
                names = "--check",
                paramLabel = "past|newest",
                description = "Which ten payments a checking client reads.")
        private CheckedPayments.Check check = CheckedPayments.Check.NEWEST;

        @Option(
                names = "--isolation",
                paramLabel = "serializable|snapshot",
                description = "The isolation of checking clients.")
        private CheckedPayments.Isolation isolation = CheckedPayments.Isolation.SERIALIZABLE;

        @Option(names = "--clients", paramLabel = "N", description = "Clients that check before they pay.")
        private int checkingClientCount = 16;

        @Option(names = "--plain-clients", paramLabel = "N", description = "Clients that only pay.")
        private int plainClientCount = 0;

        @Override
        ContentionReport runBenchmark(StockSender sender) {
            OptionRanges.requireWithin(super.command, "--clients", checkingClientCount, 0, 1_000);
            OptionRanges.requireWithin(super.command, "--plain-clients", plainClientCount, 0, 1_000);
            return new CheckedPayments(
                            check,
                            isolation,
                            checkingClientCount,
                            plainClientCount,
                            Duration.ofSeconds(super.warmUpSeconds),
                            Duration.ofSeconds(super.durationSeconds))
                    .runClients(sender);
        }
    }

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured interval.")
    private int durationSeconds = 20;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Traffic before the measured interval.")
    private int warmUpSeconds = 10;

    @Mixin
    private ServerOptions serverOptions;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    abstract ContentionReport runBenchmark(StockSender sender);

    final PacedStream createStream(String option, int rate) {
        OptionRanges.requireWithin(command, option, rate, 1, 100_000);
        return new PacedStream(rate, warmUpSeconds, durationSeconds);
    }

    @Override
    public Integer call() {
        OptionRanges.requireWithin(command, "--duration", durationSeconds, 1, 3600);
        OptionRanges.requireWithin(command, "--warm-up", warmUpSeconds, 0, 3600);
        try (StockSender sender = new StockSender(serverOptions.toServers(), CONNECTIONS_PER_ENDPOINT)) {
            ContentionReport report = runBenchmark(sender);
            output.printResult(report, report.formatText());
            return report.wrongAnswers().isEmpty() ? 0 : 1;
        }
    }
}
