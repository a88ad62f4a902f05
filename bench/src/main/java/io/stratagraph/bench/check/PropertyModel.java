package io.stratagraph.bench.check;

import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.WriteLog;
import java.util.function.IntPredicate;

/**
 * The writes that overwrite properties: {@code ip_number} of devices, {@code status} and {@code flagged_at} of cards.
 *
 * <p>Each vertex is a register. A read may return the value of any write that was sent, unless a write that the read
 * must reflect was sent after that write's acknowledgement.
 */
final class PropertyModel {
    /** Stands for the generated value in place of a write number. */
    static final int INITIAL_VALUE = -1;

    private final WriteLog writes;
    private final WriteOutcomes outcomes;
    private final IntMultimap writesByVertex;

    PropertyModel(WriteOutcomes outcomes) {
        this.outcomes = outcomes;
        this.writes = outcomes.getWrites();
        this.writesByVertex = new IntMultimap(writes.getDataset().getVertexCount(), sink -> {
            outcomes.forEachPossibleWrite(Operation.LINK_DEVICE, write -> sink.add(writes.getTarget(write), write));
            outcomes.forEachPossibleWrite(Operation.FLAG_CARD, write -> sink.add(writes.getTarget(write), write));
        });
    }

    /** Returns whether {@code predicate} holds for any write, or {@link #INITIAL_VALUE}, that the read may return. */
    boolean anyVisibleWriteMatches(int vertex, Visibility visibility, IntPredicate predicate) {
        long overwrittenBeforeMicros = Long.MIN_VALUE;
        int start = writesByVertex.getStart(vertex);
        for (int position = writesByVertex.getEndBelow(vertex, visibility.writeHorizon()); position > start; ) {
            int write = writesByVertex.getValue(--position);
            if (predicate.test(write) && outcomes.getAcknowledgedMicros(write) >= overwrittenBeforeMicros) {
                return true;
            }
            if (overwrittenBeforeMicros == Long.MIN_VALUE && outcomes.isRequired(write, visibility)) {
                overwrittenBeforeMicros = writes.getSendMicros(write);
            }
        }
        return overwrittenBeforeMicros == Long.MIN_VALUE && predicate.test(INITIAL_VALUE);
    }
}
