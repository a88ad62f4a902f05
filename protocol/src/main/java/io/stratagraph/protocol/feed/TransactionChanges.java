package io.stratagraph.protocol.feed;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.feed.ElementChange.Operation;
import io.stratagraph.protocol.transaction.CommitOrigin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A transaction as users see it, without claims, marks and incoming edge halves.
 *
 * @param changes in an order in which each applies to the result of the earlier ones: deleted edges, vertices, other edges
 */
public record TransactionChanges(String userName, long epochMillis, List<ElementChange> changes) {
    /** Decodes all shares of one transaction that committed after the feed's start. */
    public static TransactionChanges decodeRecords(List<FeedRecord> records) {
        Decoder decoder = new Decoder();
        CommitOrigin origin = null;
        for (FeedRecord record : records) {
            FeedRecord.Share share = record.decodeShare();
            origin = Objects.requireNonNull(share.origin(), "A share after the start of the feed has no origin");
            for (Mutation mutation : share.mutations()) {
                decoder.addMutation(mutation, origin.labels());
            }
        }
        return new TransactionChanges(
                Objects.requireNonNull(origin).userName(), origin.epochMillis(), decoder.listChanges());
    }

    private static final class Decoder {
        private final List<ElementChange> vertexChanges = new ArrayList<>();
        private final Set<ElementId> droppedIds = new HashSet<>();
        private final Map<EdgeKey, EdgeRecord> removedEdges = new LinkedHashMap<>();
        private final List<EdgeRecord> addedEdges = new ArrayList<>();

        void addMutation(Mutation mutation, Map<ElementId, String> labels) {
            switch (mutation) {
                case Mutation.CreateVertex(VertexRecord vertex) ->
                    vertexChanges.add(new ElementChange.Vertex(
                            Operation.CREATE, vertex.id(), vertex.label(), vertex.properties(), List.of()));
                case Mutation.DropVertex(ElementId id) -> {
                    droppedIds.add(id);
                    vertexChanges.add(new ElementChange.Vertex(
                            Operation.DELETE, id, Objects.requireNonNull(labels.get(id)), Map.of(), List.of()));
                }
                case Mutation.SetProperty write -> {
                    ElementChange.Vertex update = openUpdate(write.vertex(), labels);
                    if (write.values().isEmpty()) {
                        update.removedKeys().add(write.key());
                    } else {
                        update.properties().put(write.key(), write.values());
                    }
                }
                case Mutation.AddEdge(Direction half, EdgeRecord edge)
                when half == Direction.OUT -> addedEdges.add(edge);
                case Mutation.RemoveEdge(Direction half, EdgeRecord edge)
                when half == Direction.OUT -> removedEdges.put(edge.key(), edge);
                case Mutation.AddEdge _,
                        Mutation.RemoveEdge _,
                        Mutation.PutClaim _,
                        Mutation.RemoveClaim _,
                        Mutation.MarkVertex _ -> {}
            }
        }

        /** The property writes of one vertex are adjacent. */
        private ElementChange.Vertex openUpdate(ElementId id, Map<ElementId, String> labels) {
            if (!vertexChanges.isEmpty()
                    && vertexChanges.getLast() instanceof ElementChange.Vertex last
                    && last.operation() == Operation.UPDATE
                    && last.id().equals(id)) {
                return last;
            }
            ElementChange.Vertex update = new ElementChange.Vertex(
                    Operation.UPDATE,
                    id,
                    Objects.requireNonNull(labels.get(id)),
                    new LinkedHashMap<>(),
                    new ArrayList<>());
            vertexChanges.add(update);
            return update;
        }

        List<ElementChange> listChanges() {
            List<ElementChange> edgeWrites = new ArrayList<>(addedEdges.size());
            for (EdgeRecord edge : addedEdges) {
                EdgeKey key = edge.key();
                boolean hasNewEndpoint = droppedIds.contains(key.outVertex()) || droppedIds.contains(key.inVertex());
                EdgeRecord replaced = hasNewEndpoint ? null : removedEdges.remove(key);
                edgeWrites.add(
                        replaced == null
                                ? new ElementChange.Edge(Operation.CREATE, key, edge.properties(), List.of())
                                : compareEdges(replaced, edge));
            }
            List<ElementChange> changes = new ArrayList<>();
            removedEdges
                    .keySet()
                    .forEach(key -> changes.add(new ElementChange.Edge(Operation.DELETE, key, Map.of(), List.of())));
            changes.addAll(vertexChanges);
            changes.addAll(edgeWrites);
            return changes;
        }

        private static ElementChange compareEdges(EdgeRecord before, EdgeRecord after) {
            Map<String, Object> written = new LinkedHashMap<>(after.properties());
            written.entrySet()
                    .removeIf(property -> before.properties().containsKey(property.getKey())
                            && Objects.deepEquals(
                                    property.getValue(), before.properties().get(property.getKey())));
            List<String> removedKeys = before.properties().keySet().stream()
                    .filter(key -> !after.properties().containsKey(key))
                    .toList();
            return new ElementChange.Edge(Operation.UPDATE, after.key(), written, removedKeys);
        }
    }
}
