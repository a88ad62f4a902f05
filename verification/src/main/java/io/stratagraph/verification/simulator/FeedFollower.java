package io.stratagraph.verification.simulator;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.runtime.Futures;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.Baseline;
import io.stratagraph.verification.simulator.history.FeedSpan;
import io.stratagraph.verification.simulator.workload.Clients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Reads a snapshot and then follows the change feed from its cursor, with each page from a random front server. It pauses, and
 * abandons pages after any transaction. After a refusal it starts again from a new snapshot.
 */
final class FeedFollower {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
    private static final long MAX_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final int POLLS_PER_PAUSE = 100;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final OperatorClient client;
    private final Predicate<FeedCursor> mayBeRefused;
    private final List<FeedSpan> spans = new ArrayList<>();
    private boolean isStopped;

    FeedFollower(SimulatedCluster cluster, Predicate<FeedCursor> mayBeRefused) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.client = new OperatorClient(cluster);
        this.mayBeRefused = mayBeRefused;
    }

    void startSpan() {
        client.callWithRetries(FeedFollower::readSnapshot).thenAccept(snapshot -> {
            spans.add(
                    new FeedSpan(snapshot, new FeedCursor(snapshot.epoch(), Version.getLastAt(snapshot.timestamp()))));
            scheduleRead();
        });
    }

    /** Demands that the reader passes every acknowledged write, and returns all that it has read. */
    List<FeedSpan> finishSpans() {
        Version current = Version.getLastAt(
                simulation.await(client.callWithRetries(front -> front.view().getSnapshotTimestamp())));
        cluster.waitUntilEmpty(
                "the reader of the feed has not caught up",
                CATCH_UP_TIMEOUT,
                () -> !spans.isEmpty() && spans.getLast().getCursor().version().compareTo(current) >= 0
                        ? List.of()
                        : List.of(client.getLastRefusal()));
        isStopped = true;
        return spans;
    }

    private static CompletableFuture<Baseline> readSnapshot(FrontProcess front) {
        return front.transactions().runRead(front.getDeadlineNanos(Clients.REQUEST_TIMEOUT), transaction -> {
            if (transaction.getSchema().feed() == null) {
                throw StratagraphException.retryable("The change feed is off");
            }
            return Baseline.readGraph(transaction, front.view().getEpoch(transaction.getTimestamp()));
        });
    }

    private void scheduleRead() {
        long maxDelayNanos = random.nextInt(POLLS_PER_PAUSE) == 0 ? MAX_PAUSE_NANOS : MAX_POLL_DELAY_NANOS;
        simulation.schedule(random.nextLong(maxDelayNanos), () -> {
            if (!isStopped) {
                FeedCursor cursor = spans.getLast().getCursor();
                int maxByteCount = 1 << random.nextInt(9, 18);
                client.callWithRetries(front -> readPage(front, cursor, maxByteCount))
                        .thenAccept(page -> page.ifPresentOrElse(this::consumePage, this::startSpan));
            }
        });
    }

    /** Returns nothing after a refusal that has a cause. */
    private CompletableFuture<Optional<FeedMerger.Page>> readPage(
            FrontProcess front, FeedCursor cursor, int maxByteCount) {
        return new FeedMerger(front.view())
                .readPage(cursor, maxByteCount, front.getDeadlineNanos(Clients.REQUEST_TIMEOUT))
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> {
                    if (!(Futures.unwrap(error) instanceof StratagraphException refusal)
                            || refusal.getCode() != ErrorCode.INVALID_REQUEST) {
                        return CompletableFuture.failedFuture(error);
                    }
                    if (!mayBeRefused.test(cursor)) {
                        simulation.reportFailure("Feed: a valid cursor was refused: " + refusal.getDetail(), refusal);
                    }
                    return CompletableFuture.completedFuture(Optional.empty());
                });
    }

    private void consumePage(FeedMerger.Page page) {
        List<FeedMerger.Transaction> transactions = page.transactions();
        if (transactions.isEmpty() || random.nextInt(4) > 0) {
            spans.getLast().addTransactions(transactions, page.cursor());
        } else {
            List<FeedMerger.Transaction> consumed = transactions.subList(0, 1 + random.nextInt(transactions.size()));
            spans.getLast()
                    .addTransactions(
                            consumed,
                            FeedCursor.parse(
                                    page.getCursorAfter(consumed.getLast()).toString()));
        }
        scheduleRead();
    }
}
