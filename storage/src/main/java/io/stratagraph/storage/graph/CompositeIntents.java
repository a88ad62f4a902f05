package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.VertexRow;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives the intent records of property writes for the composite indexes on vertices.
 *
 * <p>Invariant: a write of one component has a read condition on every component. So the writes to one composite value apply in version order,
 * and the newest row has the other components for as long as such a write is pending. Blind writes would leave combinations without a posting.
 */
final class CompositeIntents {
    private final NameDictionary names;
    private List<IndexDefinition> indexes = List.of();
    private List<String> properties = List.of();

    CompositeIntents(NameDictionary names) {
        this.names = names;
    }

    void setIndexes(List<IndexDefinition> vertexIndexes) {
        indexes = vertexIndexes.stream().filter(IndexDefinition::isComposite).toList();
        properties = IndexDefinition.listProperties(indexes);
    }

    /** Emits the records of {@code writes}, which change the row of the vertex {@code id} from {@code before} to {@code after}. */
    void deriveIntents(
            ElementId id,
            List<Mutation> writes,
            byte[] before,
            byte[] after,
            long timestamp,
            Consumer<IntentRecord> intents) {
        if (!writesComponent(writes)) {
            return;
        }
        VertexRecord oldVertex = VertexRow.decode(id, Slice.of(before), names, properties);
        VertexRecord newVertex = VertexRow.decode(id, Slice.of(after), names, properties);
        for (IndexDefinition index : indexes) {
            if (index.acceptsLabel(newVertex.label())) {
                index.emitIntents(id, index.computeKeys(oldVertex), index.computeKeys(newVertex), timestamp, intents);
            }
        }
    }

    /** Emits, with timestamp 0, the postings that the property writes among {@code mutations} will make live. Their validation has cached the rows. */
    void derivePendingPostings(
            List<Mutation> mutations, Function<ElementId, Slice> rowReader, Consumer<IntentRecord> postings) {
        if (!writesComponent(mutations)) {
            return;
        }
        Map<ElementId, VertexRecord> createdVertices = new HashMap<>();
        Map<ElementId, Map<String, List<PropertyValue>>> writtenComponents = new LinkedHashMap<>();
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.CreateVertex(VertexRecord vertex)) {
                createdVertices.put(vertex.id(), vertex);
            } else if (mutation instanceof Mutation.SetProperty write && properties.contains(write.key())) {
                writtenComponents
                        .computeIfAbsent(write.vertex(), _ -> new HashMap<>())
                        .put(write.key(), write.values());
            }
        }
        writtenComponents.forEach((id, written) -> {
            VertexRecord vertex =
                    createdVertices.containsKey(id) ? createdVertices.get(id) : decodeVertex(id, rowReader.apply(id));
            if (vertex != null) {
                Map<String, List<PropertyValue>> merged = new HashMap<>(vertex.properties());
                merged.putAll(written);
                List<IndexDefinition> changed = indexes.stream()
                        .filter(index -> !Collections.disjoint(index.properties(), written.keySet()))
                        .toList();
                VertexTable.derivePostings(changed, new VertexRecord(id, vertex.label(), merged), true, 0, postings);
            }
        });
    }

    private @Nullable VertexRecord decodeVertex(ElementId id, Slice row) {
        return row.isEmpty() ? null : VertexRow.decode(id, row, names, properties);
    }

    private boolean writesComponent(List<Mutation> mutations) {
        for (int index = 0; !properties.isEmpty() && index < mutations.size(); index++) {
            if (mutations.get(index) instanceof Mutation.SetProperty write && properties.contains(write.key())) {
                return true;
            }
        }
        return false;
    }
}
