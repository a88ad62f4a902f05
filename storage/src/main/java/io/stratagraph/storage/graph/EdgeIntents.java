package io.stratagraph.storage.graph;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import java.util.List;
import java.util.function.Consumer;

/** Derives the intent records of the indexes on edges. The outgoing half has the postings, and its mutations carry all properties. */
final class EdgeIntents {
    private List<IndexDefinition> indexes = List.of();

    void setSchema(Schema schema) {
        indexes = schema.listIndexes(ElementType.EDGE);
    }

    boolean hasIndexes() {
        return !indexes.isEmpty();
    }

    /** Emits the records of the edge additions and removals in {@code mutations}, from {@code startIndex} up to {@code endIndex}. */
    void deriveIntents(
            List<Mutation> mutations, int startIndex, int endIndex, long timestamp, Consumer<IntentRecord> intents) {
        for (int index = startIndex; hasIndexes() && index < endIndex; index++) {
            if (mutations.get(index) instanceof Mutation.AddEdge(Direction half, EdgeRecord edge)
                    && half == Direction.OUT) {
                derivePostings(indexes, edge, true, timestamp, intents);
            } else if (mutations.get(index) instanceof Mutation.RemoveEdge(Direction half, EdgeRecord edge)
                    && half == Direction.OUT) {
                derivePostings(indexes, edge, false, timestamp, intents);
            }
        }
    }

    /** Emits the postings that {@code mutations} will make live, with timestamp 0. */
    void derivePendingPostings(List<Mutation> mutations, Consumer<IntentRecord> postings) {
        if (hasIndexes()) {
            deriveIntents(mutations, 0, mutations.size(), 0, record -> {
                if (record.live()) {
                    postings.accept(record);
                }
            });
        }
    }

    /** Emits every posting of {@code edge} in {@code indexes} as live or as retired. */
    static void derivePostings(
            List<IndexDefinition> indexes,
            EdgeRecord edge,
            boolean live,
            long timestamp,
            Consumer<IntentRecord> intents) {
        for (IndexDefinition index : indexes) {
            if (index.coversEdge(edge)) {
                VertexTable.derivePostings(indexes, IndexedEdges.convertToRecord(edge), live, timestamp, intents);
                return;
            }
        }
    }
}
