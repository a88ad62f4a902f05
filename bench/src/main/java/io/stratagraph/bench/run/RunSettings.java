package io.stratagraph.bench.run;

import io.stratagraph.bench.client.Servers;
import io.stratagraph.bench.traffic.StartKeys;
import java.time.Duration;

/**
 * The settings of the load generator that stay the same from run to run.
 *
 * @param threadCount the number of sending threads, or 0 to choose it from the rate
 * @param recordsWindows whether latency is also recorded per second
 * @param expiredBeforeMillis an expiry rule may have removed the generated payments before this time
 */
public record RunSettings(
        Servers servers,
        Driver driver,
        long seed,
        int warmUpSeconds,
        int durationSeconds,
        int generatorIndex,
        int generatorCount,
        int threadCount,
        int connectionsPerEndpoint,
        Duration timeout,
        int maxRetryCount,
        int finalCheckCount,
        boolean recordsWindows,
        StartKeys startKeys,
        int hotKeyPercent,
        int writePercent,
        long expiredBeforeMillis) {
    public static final int MAX_GENERATOR_COUNT = BenchmarkRecords.MAX_GENERATOR_COUNT;

    /** Returns the settings of one generator that measures peak throughput: it resends nothing and skips the final checks. */
    public static RunSettings createWithoutRetries(
            Servers servers, int warmUpSeconds, int durationSeconds, StartKeys startKeys) {
        return create(servers, warmUpSeconds, durationSeconds, startKeys, 0, false);
    }

    /** Returns the settings of one generator that records each second, for runs that have plans of their own. */
    public static RunSettings createWithWindows(Servers servers, int maxRetryCount) {
        return create(servers, 0, 0, StartKeys.ZIPF, maxRetryCount, true);
    }

    private static RunSettings create(
            Servers servers,
            int warmUpSeconds,
            int durationSeconds,
            StartKeys startKeys,
            int maxRetryCount,
            boolean recordsWindows) {
        return new RunSettings(
                servers,
                Driver.LEAN,
                1,
                warmUpSeconds,
                durationSeconds,
                0,
                1,
                0,
                8,
                Duration.ofSeconds(5),
                maxRetryCount,
                0,
                recordsWindows,
                startKeys,
                0,
                0,
                0);
    }

    /** The client that sends the requests. */
    public enum Driver {
        LEAN,
        STOCK
    }
}
