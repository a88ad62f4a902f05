package io.stratagraph.verification.simulator;

import io.stratagraph.verification.simulator.cost.CostOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on several threads. Exits with 1 if any seed fails. */
@Command(name = "simulate", description = "Runs the cluster in the deterministic simulator.")
public final class SimulatorCommand implements Callable<Integer> {
    private static final int PROGRESS_INTERVAL_SEEDS = 5000;

    @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed = 1;

    @Option(names = "--count", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
    private long seedCount = 1;

    @Option(names = "--threads", description = "Seeds that run at once (default: the number of cores).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Stop after this many failed seeds (default: ${DEFAULT-VALUE}).")
    private int maxFailureCount = 10;

    @Option(
            names = "--lose-majority",
            description = "Begin each seed with the loss and recovery of a majority of replicas.")
    private boolean losesMajority;

    @Option(
            names = "--expiry",
            description = "Run expiry and `vertex drop` under wrong wall clocks, in place of the usual workload.")
    private boolean runsExpiry;

    @Option(names = "--splits", description = "Split partitions in every seed, instead of five in eight.")
    private boolean requiresSplits;

    @Option(names = "--trace", description = "Print every fault, message and log line, and the stack of a failure.")
    private boolean isTraced;

    @ArgGroup(exclusive = false)
    private @Nullable CostOptions costOptions;

    @Option(names = "--help", usageHelp = true, description = "Show this message.")
    boolean isHelpRequested;

    private final AtomicLong startedCount = new AtomicLong();
    private final AtomicInteger failureCount = new AtomicInteger();
    private long passedCount;
    private long requestCount;
    private long successCount;
    private long faultCount;
    private long eventCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (runsExpiry && requiresSplits) {
            System.err.println("--expiry and --splits exclude each other");
            return 2;
        }
        if (costOptions != null) {
            return costOptions.reportCosts(firstSeed);
        }
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", isTraced ? "debug" : "off");
        System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            IntStream.range(0, isTraced ? 1 : threadCount).forEach(thread -> threads.execute(this::runSeeds));
        }
        System.out.printf(
                "passed=%d failed=%d requests=%d succeeded=%d faults=%d events=%d seconds=%.1f%n",
                passedCount,
                failureCount.get(),
                requestCount,
                successCount,
                faultCount,
                eventCount,
                (System.nanoTime() - startNanos) / 1e9);
        return passedCount == seedCount ? 0 : 1;
    }

    private void runSeeds() {
        for (long index;
                failureCount.get() < maxFailureCount && (index = startedCount.getAndIncrement()) < seedCount; ) {
            long seed = firstSeed + index;
            try {
                Consumer<String> trace = isTraced ? System.out::println : null;
                addResult(
                        runsExpiry
                                ? new ExpiryRun(seed, trace).run()
                                : new SeedRun(seed, losesMajority, requiresSplits, trace).run());
            } catch (AssertionError | RuntimeException | StackOverflowError e) {
                failureCount.incrementAndGet();
                System.out.println("FAILED --seed " + seed + (losesMajority ? " --lose-majority" : "")
                        + (runsExpiry ? " --expiry" : "") + (requiresSplits ? " --splits" : "") + ": " + e);
                if (isTraced) {
                    e.printStackTrace(System.out);
                }
            }
        }
    }

    private synchronized void addResult(SeedRun.Result result) {
        requestCount += result.requestCount();
        successCount += result.successCount();
        faultCount += result.faultCount();
        eventCount += result.eventCount();
        if (++passedCount % PROGRESS_INTERVAL_SEEDS == 0) {
            System.err.printf("%d of %d seeds passed%n", passedCount, seedCount);
        }
    }
}
