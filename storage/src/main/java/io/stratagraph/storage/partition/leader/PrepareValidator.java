package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.lock.LockTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates a transaction against applied state. Pending writes are the {@link LockTable}'s concern. */
final class PrepareValidator {
    private PrepareValidator() {}

    /** Returns why the transaction cannot commit, or null. */
    static @Nullable Aborted findRejection(
            GraphStore graph, long startTimestamp, List<ReadCondition> conditions, List<Mutation> mutations) {
        ReadCondition changed = graph.findChangedCondition(conditions, startTimestamp);
        if (changed != null) {
            return new Aborted(
                    AbortReason.CONFLICT,
                    "What the transaction read changed after startTimestamp=" + startTimestamp,
                    changed);
        }
        Set<ElementId> droppedIds = new HashSet<>();
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.DropVertex drop) {
                droppedIds.add(drop.vertex());
            } else if (mutation instanceof Mutation.CreateVertex create) {
                ElementId id = create.vertex().id();
                if (!droppedIds.contains(id) && graph.containsVertex(id)) {
                    return new Aborted(
                            AbortReason.ID_TAKEN,
                            "Vertex with id already exists: " + id,
                            new ReadCondition.VertexExistence(id));
                }
            }
        }
        return null;
    }
}
