package io.stratagraph.protocol.storage;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One read of a frontier, limited to the keys of one partition. */
public sealed interface ReadOperation
        permits ReadOperation.Vertices,
                ReadOperation.Adjacency,
                ReadOperation.Claims,
                ReadOperation.VertexScan,
                ReadOperation.EdgeScan,
                ReadOperation.EdgeCount {
    /** Returns the slot of an id or a claim key. */
    static int getSlot(Object key) {
        return key instanceof ElementId id ? id.getSlot() : ((ClaimKey) key).getSlot();
    }

    /** Returns the ids or claim keys to read; a scan has none. */
    default List<?> getKeys() {
        return switch (this) {
            case Vertices read -> read.ids;
            case Adjacency read -> read.ids;
            case Claims read -> read.keys;
            case VertexScan _, EdgeScan _, EdgeCount _ -> List.of();
        };
    }

    /** Returns this read, which is not a scan, for other ids or claim keys. */
    @SuppressWarnings("unchecked")
    default ReadOperation withKeys(List<?> keys) {
        return switch (this) {
            case Vertices read -> new Vertices(read.query, (List<ElementId>) keys);
            case Adjacency read -> new Adjacency(read.query, (List<ElementId>) keys, read.cursor);
            case Claims _ -> new Claims((List<ClaimKey>) keys);
            case VertexScan _, EdgeScan _, EdgeCount _ -> throw new IllegalStateException("A scan has no keys");
        };
    }

    /** Each result has the format of {@link VertexResults}. */
    record Vertices(VertexQuery query, List<ElementId> ids) implements ReadOperation {}

    /** Each result is an {@code AdjacencyPage}. A {@code cursor} continues the read of a single vertex. */
    record Adjacency(AdjacencyQuery query, List<ElementId> ids, byte @Nullable [] cursor) implements ReadOperation {}

    /** Each result is a length and the value, which is empty for an absent claim. */
    record Claims(List<ClaimKey> keys) implements ReadOperation {}

    /** Examines at most {@code maxExamined} vertices; its result is a {@link ReadResult.VertexScan}. */
    record VertexScan(VertexQuery query, int maxExamined, byte @Nullable [] cursor) implements ReadOperation {}

    /** Examines at most {@code maxExamined} outgoing halves; its result is a {@link ReadResult.EdgeScan}. */
    record EdgeScan(List<String> labels, List<PropertyFilter> filters, int maxExamined, byte @Nullable [] cursor)
            implements ReadOperation {}

    /** A scan that counts the outgoing halves with one of {@code labels}, or all if that is empty; its result is a {@link ReadResult.EdgeCount}. Needs feature version 4. */
    record EdgeCount(List<String> labels) implements ReadOperation {}
}
