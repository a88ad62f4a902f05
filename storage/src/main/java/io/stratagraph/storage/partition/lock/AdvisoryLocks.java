package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.transaction.TransactionMethods.AdvisoryLock;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * First-come, first-served locks with which front servers take turns at a contended vertex. They are not replicated, and
 * no answer depends on them: a transaction is validated whether it holds one or not.
 *
 * <p>A holder needs three round trips, so the lease adapts. It doubles when a release arrives after the expiry, which a dead holder
 * never causes, and halves when a holder needed under a quarter of it.
 *
 * <p>Blind writes take no such lock, and would abort every holder that reads what they write. For a while after a conflict at a locked vertex,
 * the leader therefore gives their prepares a common {@link Turn} after each holder.
 */
public final class AdvisoryLocks {
    private static final int MAX_QUEUE_LENGTH = 1_024;
    private static final long MAX_LEASE_NANOS = 16 * AdvisoryLock.MIN_LEASE_NANOS;

    /** Blind writes take turns for this long after the last conflict. */
    private static final long TURN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The time in which one blind write may prepare. No holder is granted the lock from its start until it is closed. */
    public final class Turn implements AutoCloseable {
        private final ElementId vertex;
        private final LockQueue queue;
        private final CompletableFuture<Void> started = new CompletableFuture<>();

        private Turn(ElementId vertex, LockQueue queue) {
            this.vertex = vertex;
            this.queue = queue;
        }

        public CompletableFuture<Void> getStart() {
            return started;
        }

        /** A second call has no effect. */
        @Override
        public void close() {
            if (!queue.waitingTurns.remove(this) && queue.runningTurns.remove(this)) {
                grantFirst(vertex, queue);
            }
        }
    }

    private static final class LockQueue {
        final int partition;
        final Set<Turn> waitingTurns = new LinkedHashSet<>();

        /** Empty while a holder has the lock. */
        final Set<Turn> runningTurns = new LinkedHashSet<>();

        /** By holder id. The first one holds the lock. */
        final SequencedMap<Long, CompletableFuture<Void>> grants = new LinkedHashMap<>();

        @Nullable
        Cancellable expiry;

        long leaseNanos = AdvisoryLock.MIN_LEASE_NANOS;
        long grantNanos;

        LockQueue(int partition) {
            this.partition = partition;
        }
    }

    private final EventLoop loop;
    private final Map<ElementId, LockQueue> queues = new HashMap<>();

    /** The vertices whose blind writes take turns, each with the timer that ends that. */
    private final Map<ElementId, Cancellable> turnTimers = new HashMap<>();

    public AdvisoryLocks(EventLoop loop) {
        this.loop = loop;
    }

    public CompletableFuture<Void> acquire(AdvisoryLock lock) {
        LockQueue queue = queues.computeIfAbsent(lock.vertex(), _ -> new LockQueue(lock.partition()));
        if (queue.grants.size() >= MAX_QUEUE_LENGTH) {
            throw StratagraphException.retryable("An advisory lock has maxWaiters=" + MAX_QUEUE_LENGTH);
        }
        CompletableFuture<Void> grant = queue.grants.computeIfAbsent(lock.holderId(), _ -> new CompletableFuture<>());
        grantFirst(lock.vertex(), queue);
        return grant;
    }

    /** Releases the lock, or withdraws the request for it. */
    public void release(AdvisoryLock lock) {
        LockQueue queue = queues.get(lock.vertex());
        if (queue == null) {
            return;
        }
        CompletableFuture<Void> grant = queue.grants.remove(lock.holderId());
        if (grant == null) {
            queue.leaseNanos = Math.min(MAX_LEASE_NANOS, 2 * queue.leaseNanos);
            return;
        }
        boolean wasWaiting = grant.complete(null);
        if (!wasWaiting && queue.expiry != null) {
            queue.expiry.cancel();
            if (loop.getNanos() - queue.grantNanos < queue.leaseNanos / 4) {
                queue.leaseNanos = Math.max(AdvisoryLock.MIN_LEASE_NANOS, queue.leaseNanos / 2);
            }
            startTurns(queue);
        }
        grantFirst(lock.vertex(), queue);
    }

    /** Records that a prepare has conflicted on the properties or edges of {@code vertex}. */
    public void recordConflict(ElementId vertex) {
        if (queues.containsKey(vertex) || turnTimers.containsKey(vertex)) {
            Cancellable earlier =
                    turnTimers.put(vertex, loop.schedule(TURN_PERIOD_NANOS, () -> turnTimers.remove(vertex)));
            if (earlier != null) {
                earlier.cancel();
            }
        }
    }

    /** Returns null unless a prepare changes a vertex without reading it, and the blind writes of that vertex take turns. */
    public @Nullable Turn openTurn(int partition, List<Mutation> mutations, List<ReadCondition> conditions) {
        for (int index = 0; !turnTimers.isEmpty() && index < mutations.size(); index++) {
            ElementId vertex = findChangedVertex(mutations.get(index));
            if (vertex != null && turnTimers.containsKey(vertex)) {
                return conditions.stream().anyMatch(condition -> vertex.equals(condition.findReadVertex()))
                        ? null
                        : openTurn(partition, vertex);
            }
        }
        return null;
    }

    private Turn openTurn(int partition, ElementId vertex) {
        LockQueue queue = queues.computeIfAbsent(vertex, _ -> new LockQueue(partition));
        Turn turn = new Turn(vertex, queue);
        queue.waitingTurns.add(turn);
        if (queue.grants.isEmpty()) {
            startTurns(queue);
        }
        return turn;
    }

    private static @Nullable ElementId findChangedVertex(Mutation mutation) {
        return switch (mutation) {
            case Mutation.AddEdge add -> add.edge().key().getVertex(add.half());
            case Mutation.RemoveEdge removal -> removal.edge().key().getVertex(removal.half());
            default -> mutation.findRewrittenVertex();
        };
    }

    private static void startTurns(LockQueue queue) {
        List<Turn> turns = List.copyOf(queue.waitingTurns);
        queue.waitingTurns.clear();
        queue.runningTurns.addAll(turns);
        turns.forEach(turn -> turn.started.complete(null));
    }

    private void grantFirst(ElementId vertex, LockQueue queue) {
        if (queue.grants.isEmpty()) {
            startTurns(queue);
        }
        if (!queue.runningTurns.isEmpty()) {
            return;
        }
        Map.Entry<Long, CompletableFuture<Void>> first = queue.grants.firstEntry();
        if (first == null) {
            queues.remove(vertex, queue);
        } else if (first.getValue().complete(null)) {
            queue.grantNanos = loop.getNanos();
            queue.expiry = loop.schedule(
                    queue.leaseNanos, () -> release(new AdvisoryLock(queue.partition, vertex, first.getKey())));
        }
    }
}
