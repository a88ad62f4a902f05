package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ReadCondition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request in a queue of {@link ContendedWrites}, with what its last attempt did. The next may differ, so only speed depends on that.
 *
 * @param hasWeakReads see {@link ReadSet#hasWeakReads}
 * @param isConfined whether it used no slot but that of the contended vertex
 */
record QueuedWrite(
        ContendedWrites.Request request,
        boolean isCombinable,
        @Nullable Object group,
        boolean hasWeakReads,
        boolean isConfined,
        List<ReadCondition> expectedReads,
        Map<ElementId, Boolean> expectedVertices) {
    /** The factor by which the remaining timeout of a request may differ from that of the first request of its batch. */
    private static final int MAX_TIMEOUT_RATIO = 2;

    QueuedWrite toUncombinable() {
        return new QueuedWrite(request, false, group, hasWeakReads, isConfined, List.of(), Map.of());
    }

    QueuedWrite withGroup(Object newGroup) {
        return new QueuedWrite(
                request, isCombinable, newGroup, hasWeakReads, isConfined, expectedReads, expectedVertices);
    }

    String getUserName() {
        return request.getContext().getUserName();
    }

    long getRemainingNanos(long nowNanos) {
        return request.getContext().getDeadlineNanos() - nowNanos;
    }

    /**
     * Returns whether this request may join the batch of {@code first}. The change feed names one user per transaction. A batch commits until
     * its latest deadline, which must not be long after that of any request. A confined request is spared the failures of other partitions.
     */
    boolean isCompatible(QueuedWrite first, long nowNanos) {
        long remainingNanos = getRemainingNanos(nowNanos);
        long firstRemainingNanos = first.getRemainingNanos(nowNanos);
        return getUserName().equals(first.getUserName())
                && isConfined == first.isConfined
                && remainingNanos / MAX_TIMEOUT_RATIO <= firstRemainingNanos
                && firstRemainingNanos / MAX_TIMEOUT_RATIO <= remainingNanos;
    }
}
