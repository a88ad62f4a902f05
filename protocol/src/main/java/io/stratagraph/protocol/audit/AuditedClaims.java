package io.stratagraph.protocol.audit;

import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.ClaimOwners;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.protocol.audit.GraphAuditMethods.Claim;
import io.stratagraph.protocol.audit.GraphAuditMethods.Records;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The claims that an audit covers: those of supplied edge ids and of {@code uniqueIndexes}. */
record AuditedClaims(List<IndexDefinition> uniqueIndexes) {
    List<String> listPropertyKeys() {
        return IndexDefinition.listProperties(uniqueIndexes);
    }

    Optional<IndexDefinition> findIndex(ClaimKey key) {
        return uniqueIndexes.stream()
                .filter(index -> key.isUniqueValue() && index.id() == key.getIndexId())
                .findFirst();
    }

    /** Returns the ownerships that {@code claims} imply. */
    Set<Ownership> listClaimed(List<Claim> claims) {
        Set<Ownership> ownerships = new LinkedHashSet<>();
        for (Claim claim : claims) {
            if (claim.key().isEdgeId()) {
                ownerships.add(new Ownership.OfEdge(EdgeKey.CODEC.fromBytes(claim.value())));
            } else if (findIndex(claim.key()).isPresent()) {
                ClaimOwners.VERTICES
                        .decode(claim.value())
                        .forEach(vertex -> ownerships.add(new Ownership.OfVertex(claim.key(), vertex)));
            }
        }
        return ownerships;
    }

    /** Returns the ownerships that the vertices and edges of {@code holders} imply. */
    Set<Ownership> listHeld(Records holders) {
        Set<Ownership> ownerships = new LinkedHashSet<>();
        holders.edges().forEach(edge -> ownerships.add(new Ownership.OfEdge(edge.key())));
        for (VertexRecord vertex : holders.vertices()) {
            for (IndexDefinition index : uniqueIndexes) {
                if (index.acceptsLabel(vertex.label())) {
                    index.computeClaimKeys(vertex)
                            .forEach(key -> ownerships.add(new Ownership.OfVertex(key, vertex.id())));
                }
            }
        }
        return ownerships;
    }
}
