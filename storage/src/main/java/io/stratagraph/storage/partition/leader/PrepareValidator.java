package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.partition.lock.LockTable;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates a transaction against applied state. Pending writes are the {@link LockTable}'s concern. */
final class PrepareValidator {
    private PrepareValidator() {}

    /** Returns why the transaction cannot commit, or null. */
    static @Nullable Aborted findRejection(
            GraphStore graph, PrepareRecord record, PrepareLoader.Contents contents, RowSizes sizes) {
        long startTimestamp = record.startTimestamp();
        ReadCondition changed = graph.findChangedCondition(contents.conditions(), startTimestamp);
        if (changed != null) {
            return new Aborted(
                    AbortReason.CONFLICT,
                    "What the transaction read changed after startTimestamp=" + startTimestamp,
                    changed);
        }
        Set<ElementId> droppedIds = new HashSet<>();
        for (Mutation mutation : contents.mutations()) {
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
        ElementId oversized = sizes.mayExceedVertexLimit(record)
                ? graph.findOversizedVertex(contents.mutations(), WriteQuota.MAX_VERTEX_BYTES)
                : null;
        return oversized == null
                ? null
                : new Aborted(
                        AbortReason.TOO_LARGE,
                        "The properties of the vertex with id=%s would exceed maxVertexBytes=%d"
                                .formatted(oversized, WriteQuota.MAX_VERTEX_BYTES),
                        null);
    }
}
