package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionStatus.Aborted;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.graph.MarkedVertices;
import io.stratagraph.storage.partition.lock.LockTable;
import io.stratagraph.storage.partition.state.PartitionState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates a transaction against applied state. Pending writes are the {@link LockTable}'s concern. */
final class PrepareValidator {
    private PrepareValidator() {}

    /** Returns why the transaction cannot commit, or null. */
    static @Nullable Aborted findRejection(
            GraphStore graph, PrepareRecord record, PrepareLoader.Contents contents, RowSizes sizes) {
        Aborted conflict = findChangedRead(graph, record, contents);
        if (conflict != null) {
            return conflict;
        }
        Set<ElementId> droppedIds = Set.of();
        for (Mutation mutation : contents.mutations()) {
            if (mutation instanceof Mutation.DropVertex drop) {
                droppedIds = droppedIds.isEmpty() ? new HashSet<>() : droppedIds;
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
                : new Aborted(AbortReason.TOO_LARGE, VertexRecord.describeOversizedVertex(oversized), null);
    }

    /** Returns the conflict with a committed write, which no later state of {@code graph} can end, or null. */
    static @Nullable Aborted findChangedRead(GraphStore graph, PrepareRecord record, PrepareLoader.Contents contents) {
        long startTimestamp = record.startTimestamp();
        ReadCondition changed = graph.findChangedCondition(contents.conditions(), startTimestamp);
        return changed == null
                ? null
                : new Aborted(
                        AbortReason.CONFLICT,
                        "What the transaction read changed after startTimestamp=" + startTimestamp,
                        changed);
    }

    /** Returns why one of {@code mutations} does not agree with the {@link Mutation.MarkVertex marks} of {@code state}, or null. */
    static @Nullable Aborted findMarkRejection(PartitionState state, List<Mutation> mutations) {
        MarkedVertices marks = state.getGraph().getMarkedVertices();
        for (Mutation mutation : mutations) {
            ElementId written = null;
            if (mutation instanceof Mutation.AddEdge add) {
                written = add.edge().key().getVertex(add.half());
            } else if (mutation instanceof Mutation.SetProperty write) {
                written = write.vertex();
            } else if (mutation instanceof Mutation.MarkVertex mark
                    && mark.isRenewal()
                    && !marks.isMarked(mark.vertex())) {
                return new Aborted(
                        AbortReason.VERTEX_NOT_MARKED,
                        "The vertex with id=%s was dropped and created again; the new vertex was not changed"
                                .formatted(mark.vertex()),
                        null);
            }
            // The repair after a lost majority must finish before any drop can continue.
            if (written != null
                    && marks.isMarked(written)
                    && state.getEpochState().getStatus() == RecoveryMethods.Status.SERVING) {
                return new Aborted(
                        AbortReason.VERTEX_MARKED, "The vertex with id=%s is being dropped".formatted(written), null);
            }
        }
        return null;
    }
}
