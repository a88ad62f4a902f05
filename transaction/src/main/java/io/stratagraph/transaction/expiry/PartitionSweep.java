package io.stratagraph.transaction.expiry;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.expiry.ExpiryMethods.Lease;
import io.stratagraph.protocol.expiry.ExpiryMethods.LeaseRequest;
import io.stratagraph.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One front server's sweep of one partition, as a series of rounds that ends when the partition no longer serves. A round acquires the partition's lease, runs one
 * {@link ExpiryRound}, and continues the drops of marked vertices. A <b>pass</b> covers the vertices and then the edges.
 */
final class PartitionSweep {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionSweep.class);

    /** A front server without work asks this many times per lease whether it has to take over. */
    private static final int IDLE_REQUESTS_PER_LEASE = 3;

    private static final int MAX_ATTEMPTS_PER_CURSOR = 3;

    /** After repeated failures, a sweep yields to other front servers for this many leases. */
    private static final int YIELDED_LEASE_COUNT = 8;

    private final ExpirySweeper sweeper;
    private final int partition;
    private final ExpiryPacing pacing = new ExpiryPacing();

    /** Random, which spreads the partitions over the front servers. */
    private final long priority;

    /** The marked vertices that this sweep is dropping. A drop that fails is forgotten until the leader reports it as abandoned. */
    private final SequencedMap<ElementId, VertexDrop> drops = new LinkedHashMap<>();

    /** The first position is random, so that frequent restarts starve no part of the partition. */
    private ElementType element;

    private byte[] cursor = new byte[Integer.BYTES];
    private long passRemovedCount;
    private int failedRoundCount;
    private long yieldEndNanos;
    private long leaseEndNanos;

    PartitionSweep(ExpirySweeper sweeper, int partition) {
        RandomGenerator random = sweeper.loop.getRandom();
        this.sweeper = sweeper;
        this.partition = partition;
        this.priority = random.nextLong();
        this.element = random.nextBoolean() ? ElementType.VERTEX : ElementType.EDGE;
        random.nextBytes(cursor);
        this.yieldEndNanos = sweeper.loop.getNanos();
        this.leaseEndNanos = yieldEndNanos;
    }

    void runRound() {
        if (!sweeper.view.getMap().slots().isServing(partition)) {
            sweeper.sweptPartitions.remove(partition);
            return;
        }
        long startNanos = sweeper.loop.getNanos();
        long idleNanos = sweeper.options.getLeaseNanos() / IDLE_REQUESTS_PER_LEASE;
        CompletableFuture<Long> removal = acquireLease(startNanos + idleNanos)
                .thenCompose(lease -> adoptAbandonedDrops(lease, startNanos + idleNanos)
                        .thenCompose(_ -> {
                            OptionalLong nowMillis = sweeper.getConfirmedMillis();
                            if (lease.isGranted()) {
                                leaseEndNanos = startNanos + sweeper.options.getLeaseNanos();
                            }
                            // The leader refuses a lower priority even to the holder, until its lease ends.
                            boolean hasLease = lease.isGranted() || (isYielding() && leaseEndNanos - startNanos > 0);
                            return hasLease && nowMillis.isPresent()
                                    ? removeExpired(nowMillis.getAsLong(), lease.addedElementCount())
                                    : CompletableFuture.completedFuture(idleNanos);
                        }));
        // Drops also continue while expiry is paused or failing.
        removal.exceptionally(_ -> 0L)
                .thenCompose(_ -> continueDrops(sweeper.loop.getNanos() + idleNanos))
                .thenCompose(_ -> removal.thenApply(durationNanos -> drops.isEmpty() ? durationNanos : 0))
                .whenComplete((durationNanos, error) -> {
                    if (error == null) {
                        failedRoundCount = 0;
                        sweeper.scheduleTask(
                                Math.max(0, startNanos + durationNanos - sweeper.loop.getNanos()), this::runRound);
                    } else {
                        recordFailure(Futures.unwrap(error));
                        sweeper.scheduleTask(sweeper.options.pollInterval().toNanos(), this::runRound);
                    }
                });
    }

    private boolean isYielding() {
        return yieldEndNanos - sweeper.loop.getNanos() > 0;
    }

    /**
     * A front server without a confirmed time yields to any with one, also if its cluster map has no rule, since that map may be
     * outdated. Among equals in that, one whose rounds have failed yields.
     */
    private long computePriority() {
        long rank = (sweeper.getConfirmedMillis().isPresent() ? 2L : 0L) + (isYielding() ? 0 : 1);
        return rank == 3 ? priority : Long.MIN_VALUE + (rank << Integer.SIZE) + (priority >>> Integer.SIZE);
    }

    private CompletableFuture<Lease> acquireLease(long deadlineNanos) {
        LeaseRequest request = new LeaseRequest(partition, computePriority(), sweeper.options.getLeaseNanos());
        return sweeper.view
                .getRouter()
                .callLeader(partition, ExpiryMethods.ACQUIRE_LEASE, request, deadlineNanos, Lease::redirect);
    }

    /** A lease names one abandoned vertex, so this asks for further leases until one names no new vertex. */
    private CompletableFuture<Void> adoptAbandonedDrops(Lease lease, long deadlineNanos) {
        ElementId vertex = lease.abandonedVertex();
        return vertex == null || drops.putIfAbsent(vertex, VertexDrop.startAt(vertex)) != null
                ? CompletableFuture.completedFuture(null)
                : acquireLease(deadlineNanos).thenCompose(next -> adoptAbandonedDrops(next, deadlineNanos));
    }

    /** Returns how long the round should take with its pause. */
    private CompletableFuture<Long> removeExpired(long nowMillis, long addedCount) {
        return RemovalTransactions.runOnce(sweeper.transactions, transaction -> {
            ExpiryRound round = new ExpiryRound(
                    sweeper,
                    partition,
                    transaction,
                    nowMillis,
                    vertex -> drops.computeIfAbsent(vertex, VertexDrop::startAt));
            return round.removeExpired(element, cursor)
                    .whenComplete((_, error) -> {
                        // An element that cannot be removed must not hold back those after it.
                        if (error == null
                                || (failedRoundCount >= MAX_ATTEMPTS_PER_CURSOR && round.getExaminedCount() > 0)) {
                            advanceCursor(round);
                        }
                    })
                    .thenApply(_ -> computeDurationNanos(round, addedCount));
        });
    }

    private void advanceCursor(ExpiryRound round) {
        passRemovedCount += round.getRemovedCount();
        cursor = Objects.requireNonNullElse(round.getNextCursor(), new byte[0]);
        if (cursor.length == 0) {
            element = element == ElementType.VERTEX ? ElementType.EDGE : ElementType.VERTEX;
        }
        if (isAtPassStart()) {
            sweeper.metrics.passes.increment();
            LOG.debug("Expiry finished a pass over partition={} with removedCount={}", partition, passRemovedCount);
            passRemovedCount = 0;
        }
    }

    private boolean isAtPassStart() {
        return element == ElementType.VERTEX && cursor.length == 0;
    }

    private long computeDurationNanos(ExpiryRound round, long addedCount) {
        ClusterMap map = sweeper.view.getMap();
        long durationNanos = pacing.chargeRound(round.getRemovedCount(), round.getExaminedCount(), addedCount)
                * map.slots().getServingCount()
                / map.getNodes(NodeRole.STORAGE).size();
        return isAtPassStart()
                ? Math.max(durationNanos, sweeper.options.pollInterval().toNanos())
                : durationNanos;
    }

    /** Gives each drop a step in turn, until none is left or {@code endNanos} has passed. */
    private CompletableFuture<Void> continueDrops(long endNanos) {
        if (drops.isEmpty() || sweeper.loop.getNanos() - endNanos >= 0) {
            return CompletableFuture.completedFuture(null);
        }
        return drops.pollFirstEntry()
                .getValue()
                .runStep(sweeper.transactions, "")
                .thenCompose(progress -> {
                    VertexDrop next = progress.next();
                    if (next == null) {
                        sweeper.metrics.removedVertices.increment();
                    } else {
                        drops.put(next.vertex(), next);
                    }
                    return continueDrops(endNanos);
                });
    }

    private void recordFailure(Throwable error) {
        sweeper.metrics.failures.increment();
        if (!(error instanceof StratagraphException)) {
            LOG.error("Expiry of partition={} failed", partition, error);
        } else if (failedRoundCount == MAX_ATTEMPTS_PER_CURSOR
                && sweeper.getConfirmedMillis().isPresent()) {
            LOG.warn("Expiry of partition={} is delayed: {}", partition, error.getMessage());
        }
        if (++failedRoundCount >= MAX_ATTEMPTS_PER_CURSOR) {
            yieldEndNanos = sweeper.loop.getNanos() + YIELDED_LEASE_COUNT * sweeper.options.getLeaseNanos();
        }
    }
}
