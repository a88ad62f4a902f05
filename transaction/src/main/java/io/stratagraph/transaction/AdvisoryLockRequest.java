package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionMethods.AdvisoryLock;
import io.stratagraph.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** One acquisition of a vertex's advisory lock, at the node that probably leads its partition. */
final class AdvisoryLockRequest {
    /** A call that times out is repeated, and keeps its position in the lock's queue. */
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final PartitionRouter router;
    private final AdvisoryLock lock;
    private final String leader;

    AdvisoryLockRequest(EventLoop loop, ClusterView view, ElementId vertex) {
        this.loop = loop;
        this.router = view.getRouter();
        this.lock = new AdvisoryLock(
                view.getMap().getPartitionOfSlot(vertex.getSlot()),
                vertex,
                loop.getRandom().nextLong());
        this.leader = router.getLeader(lock.partition());
    }

    /** Completes normally when the lock is granted, its node has failed or no longer leads, or {@code isNeeded} is false. */
    CompletableFuture<Void> acquire(BooleanSupplier isNeeded) {
        long startNanos = loop.getNanos();
        return router.callReplica(
                        lock.partition(), leader, TransactionMethods.ACQUIRE_ADVISORY_LOCK, lock, CALL_TIMEOUT_NANOS)
                .exceptionallyCompose(_ -> loop.getNanos() - startNanos >= CALL_TIMEOUT_NANOS
                                && isLeaderReachable()
                                && isNeeded.getAsBoolean()
                        ? acquire(isNeeded)
                        : CompletableFuture.completedFuture(null));
    }

    /** Releases the lock, or withdraws the request for it. */
    void release() {
        router.sendToReplica(lock.partition(), leader, TransactionMethods.RELEASE_ADVISORY_LOCK, lock);
    }

    private boolean isLeaderReachable() {
        return leader.equals(router.getLeader(lock.partition()))
                && !router.getRoute(lock.partition()).getMonitor(leader).isUnreachable();
    }
}
