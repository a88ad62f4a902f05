package io.stratagraph.server.warmup;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.transaction.cache.CacheOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends reads, writes and searches to a {@link PrivateCluster} until the JVM has compiled the code that serves them. The
 * real cluster gets none of that load. journal/decisions/warm-up.md has the alternatives and the measurements.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final String DIRECTORY_NAME = "warm-up";
    private static final Duration DEFAULT_MAX_DURATION = Duration.ofSeconds(40);
    /** A private cluster that does not close must not keep the node out of service. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long MIN_HEAP_BYTES = 512L << 20;

    /** The optimizing compiler takes a method after 5,000 to 15,000 calls, and many methods run once per batch. */
    private static final int MIN_REQUEST_COUNT = 80_000;

    /** An index node does little work per request, and front servers hedge searches that it is slow to serve. */
    private static final int INDEX_REQUEST_COUNT = 10_000;

    private static final int REQUESTS_PER_SCAN = 4_000;

    /** With this many queued compilations, further requests would only take processor time from the compilers. */
    private static final int BACKLOG_TASK_COUNT = 100;

    /** The warm-up ends once the compilers were idle in this many samples after {@link #MIN_REQUEST_COUNT}. */
    private static final int IDLE_SAMPLE_COUNT = 5;

    /** Clients that have sent this many requests need the processors, and their requests warm the same code. */
    private static final int MAX_CLIENT_REQUEST_COUNT = 5_000;

    /** About one request in ten searches. */
    private static final int MAX_CLIENT_SEARCH_COUNT = 500;

    /** The sample requests wait for at most the time limit divided by this, until the node is idle. */
    private static final int IDLE_WAIT_DIVISOR = 2;

    /** A storage node that also catches up compiles slowly. It is ready in time, but continues for this many times as long. */
    private static final int STORAGE_DURATION_MULTIPLE = 5;

    private final NodeRole role;
    private final Duration maxDuration;
    private final CacheOptions.@Nullable Scope cacheScope;
    private final Callable<Long> compilerTaskCounter;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile boolean isCancelled;
    private volatile @Nullable String problem;
    private LongSupplier clientRequestCounter = () -> 0;

    public WarmUp(NodeRole role, Duration maxDuration) {
        this(role, maxDuration, null);
    }

    /** With {@code cacheScope}, the private cluster has such a front cache too, so that its code is compiled. */
    public WarmUp(NodeRole role, Duration maxDuration, CacheOptions.@Nullable Scope cacheScope) {
        this(role, maxDuration, cacheScope, JitCompiler::countTasks);
    }

    WarmUp(
            NodeRole role,
            Duration maxDuration,
            CacheOptions.@Nullable Scope cacheScope,
            Callable<Long> compilerTaskCounter) {
        this.compilerTaskCounter = compilerTaskCounter;
        this.cacheScope = cacheScope;
        this.role = role;
        this.maxDuration = maxDuration;
    }

    /** A node with one processor or a small heap belongs to a demo or a test, which gains more from a quick start. */
    public static Duration getDefaultMaxDuration() {
        Runtime runtime = Runtime.getRuntime();
        return runtime.availableProcessors() > 1 && runtime.maxMemory() >= MIN_HEAP_BYTES
                ? DEFAULT_MAX_DURATION
                : Duration.ZERO;
    }

    /**
     * Returns a future that succeeds when the warm-up has ended, whether or not its requests did.
     *
     * @param dataDirectory holds the temporary files, and must be locked by this process; null selects the system's directory
     * @param hasCaughtUp returns whether the real node could serve, on any thread
     * @param newClientRequestCounter returns how many requests the real node has served or refused, on any thread
     */
    public CompletableFuture<Void> start(
            @Nullable Path dataDirectory, BooleanSupplier hasCaughtUp, LongSupplier newClientRequestCounter) {
        clientRequestCounter = newClientRequestCounter;
        if (maxDuration.isZero()) {
            completion.complete(null);
        } else {
            Thread.ofPlatform().name("warm-up").daemon().start(() -> runAndReport(dataDirectory, hasCaughtUp));
            completion.completeOnTimeout(null, getRunLimit().plus(CLOSE_TIMEOUT).toNanos(), TimeUnit.NANOSECONDS);
        }
        return completion.copy();
    }

    /** Returns after how long the node must be ready, even if the warm-up continues. */
    public Duration getMaxDuration() {
        return maxDuration;
    }

    /** Returns a sentence for the operator if the warm-up has failed or reached its time limit with too few requests. Thread-safe. */
    public Optional<String> findProblem() {
        return Optional.ofNullable(problem);
    }

    /** Ends a started warm-up, and returns when its files are deleted. */
    public void cancel() {
        isCancelled = true;
        completion.join();
    }

    private void runAndReport(@Nullable Path dataDirectory, BooleanSupplier hasCaughtUp) {
        long startNanos = System.nanoTime();
        LOG.info("Warming up for at most maxSeconds={}", getRunLimit().toSeconds());
        try {
            // A front server has no log, and light traffic would leave it too little of its time limit.
            if (role != NodeRole.FRONT) {
                waitUntilIdle(hasCaughtUp, startNanos + maxDuration.toNanos() / IDLE_WAIT_DIVISOR);
            }
            long requestCount = isNeeded()
                    ? runInDirectory(dataDirectory, startNanos + getRunLimit().toNanos())
                    : 0;
            waitForCompilers(startNanos + maxDuration.toNanos());
            int expectedCount = role == NodeRole.INDEX ? INDEX_REQUEST_COUNT : MIN_REQUEST_COUNT;
            if (requestCount < expectedCount && isNeeded()) {
                problem =
                        "Its warm-up was cut off after %d s, at %d of %d requests, so its first requests are slow. Raise the load gradually, and give it more processor time or a higher --warm-up for its next start."
                                .formatted(getRunLimit().toSeconds(), requestCount, expectedCount);
                LOG.warn(
                        "The warm-up was cut off at maxSeconds={} with requestCount={} of expectedCount={}, so the first requests will be slow",
                        getRunLimit().toSeconds(),
                        requestCount,
                        expectedCount);
            }
            LOG.info(
                    "Warmed up with requestCount={} and clientRequestCount={} in durationMillis={}",
                    requestCount,
                    clientRequestCounter.getAsLong(),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        } catch (Exception e) {
            problem = "Its warm-up failed, so its first requests are slow. Raise the load gradually, and see its log.";
            LOG.warn("The warm-up failed, so the first requests will be slow", e);
        } finally {
            completion.complete(null);
        }
    }

    /**
     * After a restart of all nodes, clients wait for the replay of the logs and then for their own requests, which need the same
     * processors and compilers. So this returns only once the node has caught up and no client request arrives.
     */
    private void waitUntilIdle(BooleanSupplier hasCaughtUp, long deadlineNanos) throws InterruptedException {
        while (!hasCaughtUp.getAsBoolean() && isActive(deadlineNanos)) {
            Thread.sleep(POLL_INTERVAL);
        }
        for (int idleCount = 0; idleCount < IDLE_SAMPLE_COUNT && isActive(deadlineNanos); ) {
            long requestCount = clientRequestCounter.getAsLong();
            Thread.sleep(POLL_INTERVAL);
            idleCount = clientRequestCounter.getAsLong() == requestCount ? idleCount + 1 : 0;
        }
    }

    private long runInDirectory(@Nullable Path dataDirectory, long deadlineNanos) throws Exception {
        Path directory = dataDirectory == null
                ? Files.createTempDirectory("stratagraph-" + DIRECTORY_NAME)
                : createEmptyDirectory(dataDirectory.resolve(DIRECTORY_NAME));
        try (LogFilter _ = new LogFilter();
                JitCompiler _ = new JitCompiler(role, directory);
                PrivateCluster cluster = new PrivateCluster(directory, cacheScope, () -> isActive(deadlineNanos))) {
            if (!cluster.start(role)) {
                return 0;
            }
            WarmUpClient client = cluster.connectClient();
            long scanCount = 0;
            for (int idleCount = 0; idleCount < IDLE_SAMPLE_COUNT && isActive(deadlineNanos); ) {
                Thread.sleep(POLL_INTERVAL);
                long requestCount = client.getSuccessCount();
                if (role == NodeRole.INDEX && requestCount >= INDEX_REQUEST_COUNT) {
                    break;
                }
                if (scanCount < Math.min(requestCount, MIN_REQUEST_COUNT) / REQUESTS_PER_SCAN) {
                    scanCount++;
                    cluster.scanGraph();
                }
                long taskCount = compilerTaskCounter.call();
                client.setThrottled(taskCount >= BACKLOG_TASK_COUNT);
                idleCount += taskCount == 0 && requestCount >= MIN_REQUEST_COUNT ? 1 : 0;
            }
            return client.getSuccessCount();
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    /** If clients have ended the sample requests, the node is as slow as before until their requests have been compiled. */
    private void waitForCompilers(long deadlineNanos) throws Exception {
        int idleCount = 0;
        while (idleCount < IDLE_SAMPLE_COUNT && !isCancelled && hasClients() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            idleCount += compilerTaskCounter.call() == 0 ? 1 : 0;
        }
    }

    private Duration getRunLimit() {
        return maxDuration.multipliedBy(role == NodeRole.STORAGE ? STORAGE_DURATION_MULTIPLE : 1);
    }

    private boolean isActive(long deadlineNanos) {
        return isNeeded() && System.nanoTime() - deadlineNanos < 0;
    }

    private boolean isNeeded() {
        return !isCancelled && !hasClients();
    }

    private boolean hasClients() {
        return clientRequestCounter.getAsLong()
                >= (role == NodeRole.INDEX ? MAX_CLIENT_SEARCH_COUNT : MAX_CLIENT_REQUEST_COUNT);
    }

    /** A process that was killed during its warm-up has left files. */
    private static Path createEmptyDirectory(Path directory) throws IOException {
        PathUtils.deleteDirectory(Files.createDirectories(directory));
        return Files.createDirectory(directory);
    }
}
