package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The simplest graph that has the meaning of {@link Mutation}: maps, changed in version order. */
final class ReferenceGraph {
    record Half(Direction direction, EdgeKey key) {}

    final Map<ElementId, VertexRecord> vertices = new LinkedHashMap<>();
    final Map<Half, EdgeRecord> halves = new LinkedHashMap<>();
    final Map<ClaimKey, byte[]> claims = new LinkedHashMap<>();

    void apply(Mutation mutation) {
        switch (mutation) {
            case Mutation.CreateVertex create -> vertices.put(create.vertex().id(), create.vertex());
            case Mutation.DropVertex drop -> vertices.remove(drop.vertex());
            case Mutation.SetProperty write -> {
                VertexRecord vertex = vertices.get(write.vertex());
                Map<String, List<PropertyValue>> properties = new LinkedHashMap<>(vertex.properties());
                properties.compute(write.key(), (key, old) -> write.values().isEmpty() ? null : write.values());
                vertices.put(vertex.id(), new VertexRecord(vertex.id(), vertex.label(), properties));
            }
            case Mutation.AddEdge add ->
                halves.put(new Half(add.half(), add.edge().key()), add.edge());
            case Mutation.RemoveEdge remove ->
                halves.remove(new Half(remove.half(), remove.edge().key()));
            case Mutation.PutClaim claim -> claims.put(claim.key(), claim.value());
            case Mutation.MarkVertex _ -> {}
            case Mutation.RemoveClaim claim -> claims.remove(claim.key());
        }
    }

    List<EdgeRecord> getEdges(ElementId vertex, Direction direction) {
        return halves.entrySet().stream()
                .filter(half -> half.getKey().direction == direction
                        && (vertex == null
                                || half.getKey().key.getVertex(direction).equals(vertex)))
                .map(Map.Entry::getValue)
                .toList();
    }
}
