package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.bench.traffic.Category;
import io.stratagraph.bench.traffic.StartKeys;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say what the load generator sends and how, at any rate. */
@SuppressWarnings("NullAway.Init")
final class GeneratorOptions {
    static final String START_KEYS_DESCRIPTION = "zipf or uniform: how traversals and searches choose their first key.";

    @Option(names = "--seed", description = "The seed of the traffic. Each run on a graph sends new requests anyway.")
    private long seed = 1;

    @Option(names = "--start-keys", paramLabel = "DISTRIBUTION", description = START_KEYS_DESCRIPTION)
    private StartKeys startKeys = StartKeys.ZIPF;

    @Option(
            names = "--hot-key-percent",
            paramLabel = "PERCENT",
            description = "Give this share of reads and writes to the most frequent keys, as in a much larger cluster.")
    private int hotKeyPercent;

    @Option(
            names = "--write-percent",
            paramLabel = "PERCENT",
            description = "The share of writes; 0 is the standard 15 of 59.")
    private int writePercent;

    @Option(
            names = "--latency-limit-ms",
            paramLabel = "MS",
            description = "One p99 limit in place of 20 for reads and 30 for writes.")
    private @Nullable Integer latencyLimitMillis;

    @Option(names = "--driver", description = "lean, or stock for TinkerPop's Java driver.")
    private RunSettings.Driver driver = RunSettings.Driver.LEAN;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads; 0 chooses by the rate.")
    private int threadCount;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Connections per endpoint, at least one per thread.")
    private int connectionsPerEndpoint = 8;

    @Option(
            names = "--timeout-ms",
            paramLabel = "MS",
            description = "When a request fails, counted from its intended send time.")
    private int timeoutMillis = 5_000;

    @Option(names = "--retries", paramLabel = "N", description = "Resends after a retryable error.")
    private int maxRetryCount = 3;

    @Option(names = "--final-checks", paramLabel = "N", description = "Answers to check exactly after the writes.")
    private int finalCheckCount = 10_000;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    int getLatencyLimitMillis(Category category) {
        return latencyLimitMillis == null ? category.getLatencyLimitMillis() : latencyLimitMillis;
    }

    int getWritePercent() {
        return writePercent;
    }

    int getFinalCheckCount() {
        return finalCheckCount;
    }

    /** Reports an option outside its range as a usage error. */
    void validateRanges() {
        requireWithin(command, "--hot-key-percent", hotKeyPercent, 0, 100);
        requireWithin(command, "--write-percent", writePercent, 0, 100);
        requireWithin(command, "--threads", threadCount, 0, 1024);
        requireWithin(command, "--connections", connectionsPerEndpoint, 1, 1024);
        requireWithin(command, "--timeout-ms", timeoutMillis, 1, 120_000);
        requireWithin(command, "--retries", maxRetryCount, 0, 1000);
        requireWithin(command, "--final-checks", finalCheckCount, 0, 10_000_000);
    }

    /** Returns the settings of the only generator, for a caller that gives each run a plan of its own. */
    RunSettings toSettings(Servers servers) {
        return toSettings(servers, 0, 0, 0, 1, false, 0);
    }

    RunSettings toSettings(
            Servers servers,
            int warmUpSeconds,
            int durationSeconds,
            int generatorIndex,
            int generatorCount,
            boolean recordsWindows,
            long expiredBeforeMillis) {
        return new RunSettings(
                servers,
                driver,
                seed,
                warmUpSeconds,
                durationSeconds,
                generatorIndex,
                generatorCount,
                threadCount,
                connectionsPerEndpoint,
                Duration.ofMillis(timeoutMillis),
                maxRetryCount,
                finalCheckCount,
                recordsWindows,
                startKeys,
                hotKeyPercent,
                writePercent,
                expiredBeforeMillis);
    }
}
