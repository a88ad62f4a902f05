package io.stratagraph.front.plan;

import io.stratagraph.front.query.TieBreaker;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import org.jspecify.annotations.Nullable;

/** An edge as the value of a row. Equal by key. */
final class EdgeValue implements TieBreaker.SortableEdge {
    /** Has every property that a later step reads. */
    final EdgeRecord record;

    /** The end opposite the vertex from which the traversal reached the edge. */
    final Direction otherEnd;

    EdgeValue(EdgeRecord record, Direction otherEnd) {
        this.record = record;
        this.otherEnd = otherEnd;
    }

    @Override
    public EdgeRecord getRecord() {
        return record;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EdgeValue edge && record.key().equals(edge.record.key());
    }

    @Override
    public int hashCode() {
        return record.key().localId().hashCode();
    }
}
