package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.IdempotencyKey;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.Attempt;
import io.stratagraph.verification.simulator.history.History;
import io.stratagraph.verification.simulator.history.RecordedTransaction;
import io.stratagraph.verification.simulator.history.Request;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends operations to front servers and records them in a {@link History}. */
public final class Clients {
    /** How a request is sent. */
    public enum Style {
        ORDINARY,
        /** Waits between its reads, for up to seconds. */
        SLOW,
        /** Is slow and is not retried, as with {@code g.tx()}. */
        INTERACTIVE,
        /** Is sent twice at once under one idempotency key. */
        IDEMPOTENT
    }

    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private static final Codec<Integer> ATTEMPT_NUMBER_CODEC = Codecs.forType(Integer.class);
    private static final int MAX_THINK_TIME_BITS = 32;

    private final SimulatedCluster cluster;
    private final History history;
    private final RandomGenerator random;
    private final Map<Request, FrontProcess> runningRequests = new LinkedHashMap<>();

    /** The last recovery epoch whose attempts run without waiting for {@code release}. */
    private long lastUnheldEpoch = Long.MAX_VALUE;

    private CompletableFuture<?> release = CompletableFuture.completedFuture(null);

    public Clients(SimulatedCluster cluster, History history) {
        this.cluster = cluster;
        this.history = history;
        this.random = cluster.getSimulation().getRandom();
    }

    /** Sends {@code operation}, and then its follow-up, each to a random ready front server if there is one. */
    public void sendToAnyFront(Operation operation, Style style) {
        List<FrontProcess> fronts = cluster.getReadyFronts();
        String key = style == Style.IDEMPOTENT && operation.isWrite()
                ? "key" + history.getRequests().size()
                : null;
        for (int copy = 0; copy < (key == null ? 1 : 2) && !fronts.isEmpty(); copy++) {
            send(fronts.get(random.nextInt(fronts.size())), operation, style, key)
                    .thenAccept(request -> {
                        Operation followUp = operation.followUp();
                        if (followUp != null && request.isSuccessful()) {
                            cluster.getSimulation().schedule(1, () -> sendToAnyFront(followUp, Style.ORDINARY));
                        }
                    });
        }
    }

    /** Returns a future that completes with the finished request, or never if {@code front} dies first. */
    public CompletableFuture<Request> send(FrontProcess front, Operation operation) {
        return send(front, operation, Style.ORDINARY, null);
    }

    /** Makes every attempt with a snapshot after {@code epoch} wait for {@code newRelease} before it reads or writes. */
    public void holdAttemptsAfter(long epoch, CompletableFuture<?> newRelease) {
        lastUnheldEpoch = epoch;
        release = newRelease;
    }

    /** Returns the unfinished requests whose front server is alive. */
    public List<Request> getRunningRequests() {
        runningRequests.values().retainAll(cluster.getReadyFronts());
        return List.copyOf(runningRequests.keySet());
    }

    private CompletableFuture<Request> send(
            FrontProcess front, Operation operation, Style style, @Nullable String key) {
        String name = "%s (%s) on %s"
                .formatted(operation.name(), style, front.view().getConfig().name());
        Request request = history.startRequest(name, key);
        runningRequests.put(request, front);
        return front.call(ignored -> executeOperation(front, request, operation, style))
                .handle((attemptNumber, error) -> {
                    runningRequests.remove(request);
                    if (error == null) {
                        history.recordSuccess(request, attemptNumber);
                    } else if (Futures.unwrap(error) instanceof StratagraphException refusal) {
                        history.recordFailure(request, refusal);
                    } else {
                        cluster.getSimulation().reportFailure(name + " failed without an error code: " + error, error);
                    }
                    return request;
                });
    }

    private CompletableFuture<Integer> executeOperation(
            FrontProcess front, Request request, Operation operation, Style style) {
        TransactionManager manager = front.transactions();
        long deadlineNanos = front.getDeadlineNanos(REQUEST_TIMEOUT);
        Function<GraphTransaction, CompletableFuture<Integer>> body =
                transaction -> runAttempt(front, request, operation, style, transaction);
        String key = request.getIdempotencyKey();
        if (key != null) {
            return manager.runWriteOnce(
                    deadlineNanos, new IdempotencyKey(key, List.of(operation.name())), ATTEMPT_NUMBER_CODEC, body);
        }
        if (style == Style.INTERACTIVE) {
            return manager.begin(GraphTransaction.Mode.INTERACTIVE, deadlineNanos)
                    .thenCompose(transaction -> body.apply(transaction)
                            .thenCompose(number -> manager.commit(transaction).thenApply(committed -> number)));
        }
        return operation.isWrite() ? manager.runWrite(deadlineNanos, body) : manager.runRead(deadlineNanos, body);
    }

    private CompletableFuture<Integer> runAttempt(
            FrontProcess front, Request request, Operation operation, Style style, GraphTransaction transaction) {
        long epoch = front.view().getEpoch(transaction.getTimestamp());
        if (epoch > lastUnheldEpoch && !release.isDone()) {
            return release.thenComposeAsync(
                    ignored -> runAttempt(front, request, operation, style, transaction),
                    front.runtime().getLoop());
        }
        Attempt attempt = history.startAttempt(request, transaction, epoch);
        Supplier<CompletableFuture<Void>> thinkTime = () -> style == Style.SLOW || style == Style.INTERACTIVE
                ? front.runtime().getLoop().delay(random.nextLong(1L << random.nextInt(18, MAX_THINK_TIME_BITS)))
                : CompletableFuture.completedFuture(null);
        RecordedTransaction recorded = new RecordedTransaction(
                transaction, attempt, front.view().getMap(), front.runtime().getLoop(), thinkTime);
        return operation
                .body()
                .apply(recorded)
                .thenCompose(ignored -> thinkTime.get())
                .thenApply(ignored -> {
                    String key = request.getIdempotencyKey();
                    if (key != null) {
                        recorded.recordIdempotencyKey(key);
                    }
                    return attempt.getNumber();
                });
    }
}
