package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that a transaction read, present or absent. It is valid when no write to it is pending or newer than the
 * start timestamp, and is read-locked from validation until the transaction is resolved.
 */
public sealed interface ReadCondition
        permits ReadCondition.VertexExistence,
                ReadCondition.Property,
                ReadCondition.AllProperties,
                ReadCondition.Adjacency,
                ReadCondition.Claim,
                ReadCondition.AdjacencyRange,
                ReadCondition.EdgeHalf,
                ReadCondition.AssumedVertex {
    int getSlot();

    /** Returns the vertex of which this reads properties or a list of edges, or null. */
    default @Nullable ElementId findReadVertex() {
        return switch (this) {
            case Property property -> property.vertex();
            case AllProperties properties -> properties.vertex();
            case Adjacency list -> list.neighbor() == null ? list.vertex() : null;
            case AdjacencyRange range -> range.list().vertex();
            case VertexExistence _, Claim _, EdgeHalf _, AssumedVertex _ -> null;
        };
    }

    /** Like {@link #findReadVertex}, for the failed condition of a conflict. One with a lock names only the vertex. */
    default @Nullable ElementId findConflictVertex() {
        return this instanceof VertexExistence existence ? existence.vertex() : findReadVertex();
    }

    /** Whether the vertex exists, and its label. Only creating and dropping it write this. */
    record VertexExistence(ElementId vertex) implements ReadCondition {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }

    /** The values of one key. */
    record Property(ElementId vertex, String key) implements ReadCondition {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }

    /** Every key but {@code excludedKeys}, which the transaction overwrote before it read the others. */
    record AllProperties(ElementId vertex, List<String> excludedKeys) implements ReadCondition {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }

    /** The edge halves of one direction, with their properties; a null {@code label} or {@code neighbor} means any. */
    record Adjacency(
            ElementId vertex,
            Direction direction,
            @Nullable String label,
            @Nullable ElementId neighbor) implements ReadCondition {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }

        /** Returns whether a write of the given half of {@code edge} changes what was read. */
        public boolean covers(Direction half, EdgeKey edge) {
            return half == direction
                    && edge.getVertex(half).equals(vertex)
                    && (label == null || label.equals(edge.label()))
                    && (neighbor == null || neighbor.equals(edge.getVertex(half.getOpposite())));
        }
    }

    /** Those halves of {@code list} whose properties lie within all {@code bounds}; see {@code model.query.EdgeRanges}. */
    record AdjacencyRange(Adjacency list, List<Bound> bounds) implements ReadCondition {
        /** An inclusive bound, in Gremlin's total order. An edge without {@code key} is outside it. */
        public record Bound(String key, boolean isUpper, Object value) {}

        @Override
        public int getSlot() {
            return list.getSlot();
        }
    }

    /** One claim. */
    record Claim(ClaimKey key) implements ReadCondition {
        @Override
        public int getSlot() {
            return key.getSlot();
        }
    }

    /** One half of one edge, with its properties. A parallel edge does not change it. */
    record EdgeHalf(Direction half, EdgeKey edge) implements ReadCondition {
        @Override
        public int getSlot() {
            return edge.getVertex(half).getSlot();
        }
    }

    /** Like {@link VertexExistence} for a vertex that the transaction has not read, and invalid too if it is absent. From feature version 4. */
    record AssumedVertex(ElementId vertex) implements ReadCondition {
        @Override
        public int getSlot() {
            return vertex.getSlot();
        }
    }
}
