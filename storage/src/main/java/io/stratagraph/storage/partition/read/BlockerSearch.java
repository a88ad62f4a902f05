package io.stratagraph.storage.partition.read;

import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.graph.UnappliedWrite;
import io.stratagraph.storage.partition.lock.AccessSet;
import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.lock.PendingTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transaction for which one read must wait. A decision to commit is final before it is logged, so the read includes
 * the writes of such transactions instead of waiting for another round of replication. It waits for an abort to be applied,
 * because a deposed leader can decide one wrongly. See journal/decisions/decided-commits.md.
 */
final class BlockerSearch {
    /** Bounds the work of one search on a hot key, whose decisions accumulate while replication stalls. */
    private static final int MAX_DECIDED_ACCESS_COUNT = 128;

    private final LockTable locks;
    private final GraphStore graph;
    private final ReadOperation operation;
    private final long readTimestamp;
    private final List<UnappliedWrite> writes = new ArrayList<>();
    private int accessCount;

    /** The owner of the first of {@link #writes}. */
    private @Nullable PendingTransaction firstWriter;

    private @Nullable ReadResult result;

    BlockerSearch(LockTable locks, GraphStore graph, ReadOperation operation, long readTimestamp) {
        this.locks = locks;
        this.graph = graph;
        this.operation = operation;
        this.readTimestamp = readTimestamp;
    }

    /** Returns null if the applied state is complete for the read, or {@link #getResult} has its result. */
    @Nullable
    PendingTransaction findBlocker() {
        writes.clear();
        accessCount = 0;
        firstWriter = null;
        PendingTransaction blocker = locks.findBlockingWriter(operation, readTimestamp, held -> !tryInclude(held));
        if (blocker != null || writes.isEmpty()) {
            return blocker;
        }
        result = graph.tryReadWithWrites(operation, readTimestamp, writes);
        return result == null ? firstWriter : null;
    }

    /** Returns the result if it includes unapplied writes, or else null. */
    @Nullable
    ReadResult getResult() {
        return result;
    }

    private boolean tryInclude(AccessSet accessSet) {
        PendingTransaction writer = accessSet.getOwner();
        accessCount += accessSet.getAccessCount();
        if (!writer.isCommitted() || accessSet.writesExistence() || accessCount > MAX_DECIDED_ACCESS_COUNT) {
            return false;
        }
        if (writer.getCommitTimestamp() <= readTimestamp) {
            Version version = new Version(writer.getCommitTimestamp(), writer.prepared.getId());
            for (Mutation mutation : accessSet.getWrites()) {
                if (mayChangeResult(mutation)) {
                    writes.add(new UnappliedWrite(version, mutation));
                }
            }
            firstWriter = firstWriter == null ? writer : firstWriter;
        }
        return true;
    }

    private boolean mayChangeResult(Mutation mutation) {
        return operation instanceof ReadOperation.Vertices
                ? !(mutation instanceof Mutation.AddEdge)
                : !(mutation instanceof Mutation.SetProperty);
    }
}
