package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.transaction.TransactionMethods.AdvisoryLock;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * First-come, first-served locks with which front servers take turns at a contended vertex. They are not replicated, and
 * no answer depends on them: a transaction is validated whether it holds one or not.
 *
 * <p>A holder needs three round trips, so the lease adapts. It doubles when a release arrives after the expiry, which a dead holder
 * never causes, and halves when a holder needed under a quarter of it.
 */
public final class AdvisoryLocks {
    private static final int MAX_QUEUE_LENGTH = 1_024;
    private static final long MAX_LEASE_NANOS = 16 * AdvisoryLock.MIN_LEASE_NANOS;

    private static final class LockQueue {
        /** By holder id. The first one holds the lock. */
        final SequencedMap<Long, CompletableFuture<Void>> grants = new LinkedHashMap<>();

        @Nullable
        Cancellable expiry;

        long leaseNanos = AdvisoryLock.MIN_LEASE_NANOS;
        long grantNanos;
    }

    private final EventLoop loop;
    private final Map<ElementId, LockQueue> queues = new HashMap<>();

    public AdvisoryLocks(EventLoop loop) {
        this.loop = loop;
    }

    public CompletableFuture<Void> acquire(AdvisoryLock lock) {
        LockQueue queue = queues.computeIfAbsent(lock.vertex(), _ -> new LockQueue());
        if (queue.grants.size() >= MAX_QUEUE_LENGTH) {
            throw StratagraphException.retryable("An advisory lock has maxWaiters=" + MAX_QUEUE_LENGTH);
        }
        CompletableFuture<Void> grant = queue.grants.computeIfAbsent(lock.holderId(), _ -> new CompletableFuture<>());
        grantFirst(lock.partition(), lock.vertex(), queue);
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
        }
        grantFirst(lock.partition(), lock.vertex(), queue);
    }

    private void grantFirst(int partition, ElementId vertex, LockQueue queue) {
        Map.Entry<Long, CompletableFuture<Void>> first = queue.grants.firstEntry();
        if (first == null) {
            queues.remove(vertex);
        } else if (first.getValue().complete(null)) {
            queue.grantNanos = loop.getNanos();
            queue.expiry =
                    loop.schedule(queue.leaseNanos, () -> release(new AdvisoryLock(partition, vertex, first.getKey())));
        }
    }
}
