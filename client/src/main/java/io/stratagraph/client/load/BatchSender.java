package io.stratagraph.client.load;

import io.stratagraph.client.AdminClient;
import io.stratagraph.client.Retries;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.load.LoadBatch;
import io.stratagraph.protocol.load.LoadResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends batches to all front servers, and resends them until they are applied or refused for good. Thread-safe. */
public final class BatchSender {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    /** Per front server, which must receive a batch before it can refuse it. A larger batch is sent alone. */
    private static final int MAX_BYTES_IN_FLIGHT = 16 << 20;

    private final Supplier<List<Function<LoadBatch, LoadResult>>> servers;
    private final AtomicInteger nextServer = new AtomicInteger();
    private final AtomicInteger resendCount = new AtomicInteger();
    /** A thread stays with one server until that fails, so an unreachable server delays each thread only once. */
    @SuppressWarnings("ThreadLocalUsage") // The threads end with the load.
    private final ThreadLocal<Integer> serverIndex = ThreadLocal.withInitial(nextServer::getAndIncrement);

    /** Each of {@code servers} applies a batch or throws a {@link StratagraphException}. */
    public BatchSender(List<Function<LoadBatch, LoadResult>> servers) {
        this.servers = () -> servers;
    }

    /** Sends to the servers that {@code discovery} has at each attempt. {@code callerFactory} runs once for each. */
    public BatchSender(
            ServerDiscovery discovery, Function<AdminClient, Function<LoadBatch, LoadResult>> callerFactory) {
        Map<AdminClient, Function<LoadBatch, LoadResult>> callers = new ConcurrentHashMap<>();
        this.servers = () -> discovery.getServers().stream()
                .map(server -> callers.computeIfAbsent(server, callerFactory))
                .toList();
    }

    /** Returns a sender to the servers that {@link ServerDiscovery#discoverServers} finds. */
    public static BatchSender discoverServers(AdminClient client, Consumer<String> notices) {
        return new BatchSender(
                ServerDiscovery.discoverServers(client, notices),
                server -> createCaller(server, LoadBatch.OPERATION, LoadBatch::toBytes));
    }

    /** Returns a function that calls {@code operation} with the request that {@code encoder} makes of each batch. */
    public static Function<LoadBatch, LoadResult> createCaller(
            AdminClient server, String operation, Function<LoadBatch, byte[]> encoder) {
        Semaphore freeBytes = new Semaphore(MAX_BYTES_IN_FLIGHT, true);
        return batch -> {
            byte[] body = encoder.apply(batch);
            int byteCount = Math.min(body.length, MAX_BYTES_IN_FLIGHT);
            freeBytes.acquireUninterruptibly(byteCount);
            try {
                return LoadResult.CODEC.fromBytes(server.call(operation, body));
            } finally {
                freeBytes.release(byteCount);
            }
        };
    }

    int getServerCount() {
        return servers.get().size();
    }

    int getResendCount() {
        return resendCount.get();
    }

    /**
     * Returns once {@code batch} is applied.
     *
     * @throws StratagraphException if a row is invalid or violates a constraint; nothing was applied then
     */
    LoadResult send(LoadBatch batch) {
        try {
            return Retries.callWithRetries(RETRY_TIMEOUT, _ -> switchServer(), () -> {
                List<Function<LoadBatch, LoadResult>> current = servers.get();
                return current.get(serverIndex.get() % current.size()).apply(batch);
            });
        } catch (StratagraphException exception) {
            if (!exception.getCode().isTransient()) {
                throw exception;
            }
            throw new CommandException(
                    "A batch failed for timeoutSeconds=%d; run the same command again to resume. Last error: %s"
                            .formatted(RETRY_TIMEOUT.toSeconds(), exception.getMessage()),
                    exception);
        }
    }

    private void switchServer() {
        resendCount.incrementAndGet();
        serverIndex.set(serverIndex.get() + 1);
    }
}
