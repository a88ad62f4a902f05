package io.stratagraph.bench;

import static io.stratagraph.bench.OptionRanges.requireWithin;

import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.run.RunSettings;
import io.stratagraph.bench.traffic.Category;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of every command that sends the fraud-check traffic at a given rate. */
@SuppressWarnings("NullAway.Init")
final class TrafficOptions {
    private static final int MAX_SECONDS = 24 * 3600;

    @Option(
            names = "--rate",
            required = true,
            paramLabel = "R",
            description = "Operations per second, of all generators together.")
    private int rate;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured interval.")
    private int durationSeconds = 60;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Traffic before the measured interval.")
    private int warmUpSeconds = 10;

    @Option(
            names = "--expired-before",
            paramLabel = "EPOCH_MS",
            description = "Accept that an expiry rule removes the generated payments before this time.")
    private long expiredBeforeMillis;

    @Mixin
    private GeneratorOptions generator;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    int getRate() {
        return rate;
    }

    int getLatencyLimitMillis(Category category) {
        return generator.getLatencyLimitMillis(category);
    }

    /** Reports an option outside its range as a usage error. */
    RunSettings toSettings(Servers servers, int generatorIndex, int generatorCount, boolean recordsWindows) {
        requireWithin(command, "--rate", rate, 1, 100_000_000);
        requireWithin(command, "--duration", durationSeconds, 1, MAX_SECONDS);
        requireWithin(command, "--warm-up", warmUpSeconds, 0, MAX_SECONDS);
        generator.validateRanges();
        return generator.toSettings(
                servers,
                warmUpSeconds,
                durationSeconds,
                generatorIndex,
                generatorCount,
                recordsWindows,
                expiredBeforeMillis);
    }
}
