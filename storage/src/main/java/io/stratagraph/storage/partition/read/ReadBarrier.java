package io.stratagraph.storage.partition.read;

import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a follower must apply before it serves reads at or below the requested timestamp. The leader captures it in one step,
 * under its lease and after raising {@code maxTimestamp}, so no other write can commit at or below that timestamp.
 *
 * @param appliedIndex the leader's applied index
 * @param pendingWrites the unresolved writes in the requested range, replicated or not, by {@code minCommitTimestamp}
 * @param commits some of the decisions to commit that the leader has received and not applied
 */
public record ReadBarrier(long appliedIndex, List<PreparedTransaction> pendingWrites, List<Commit> commits) {
    public record Commit(long transactionId, long commitTimestamp) {}

    /** Fails as retryable unless the node leads the partition in the request's term and serves its epoch. */
    public static final RpcMethod<Request, ReadBarrier> METHOD = RpcMethod.of(
                    58, "storage.getReadBarrier", Request.class, ReadBarrier.class)
            .withWorkClass(WorkClass.COMMIT)
            .withPartition(Request::partition);

    /**
     * Asks for the barrier at {@code timestamp}.
     *
     * @param knownTimestamp that of the previous request of the same {@code term}, whose barrier the follower accepts first, or 0
     * @param awaitedTransactionId if not null, the leader first waits until it has applied the outcome of this transaction
     * @param knowsCommit if false, that wait also ends when the leader learns that the transaction has committed
     */
    public record Request(
            int partition,
            long epoch,
            long term,
            long knownTimestamp,
            long timestamp,
            @Nullable Long awaitedTransactionId,
            boolean knowsCommit) {}
}
