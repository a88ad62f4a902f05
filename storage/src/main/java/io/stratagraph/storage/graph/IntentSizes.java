package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Estimates the bytes of the intent records of mutations without deriving them. A text counts once, and not by its words. Changes nothing. */
public final class IntentSizes {
    /** Without composite indexes, a property has at most this many. Budgets for rows and entries allow for that. */
    private static final int PLAIN_INDEX_COUNT = 2;

    /** The key of a value other than a string. */
    private static final int SCALAR_KEY_BYTES = 16;

    /** The least that a value takes in a row or a mutation. */
    private static final int MIN_VALUE_BYTES = 2;

    private final VertexTable vertices;
    private List<IndexDefinition> vertexIndexes = List.of();
    private List<IndexDefinition> edgeIndexes = List.of();
    private List<String> vertexKeys = List.of();

    /** The most indexes that one property has. */
    private long maxIndexCount;

    IntentSizes(VertexTable vertices) {
        this.vertices = vertices;
    }

    void setSchema(Schema schema) {
        vertexIndexes = schema.listIndexes(ElementType.VERTEX);
        edgeIndexes = schema.listIndexes(ElementType.EDGE);
        vertexKeys = IndexDefinition.listProperties(vertexIndexes);
        maxIndexCount = Math.max(countIndexesPerProperty(vertexIndexes), countIndexesPerProperty(edgeIndexes));
    }

    private static long countIndexesPerProperty(List<IndexDefinition> indexes) {
        return indexes.stream()
                .flatMap(index -> index.properties().stream())
                .collect(Collectors.groupingBy(property -> property, Collectors.counting()))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    /** Returns how much of {@code sourceBytes} of mutations and rows composite indexes may repeat in old and new keys, or 0 if that is little. */
    public long estimateRepeatedBytes(long sourceBytes) {
        return maxIndexCount > PLAIN_INDEX_COUNT ? 2 * maxIndexCount * sourceBytes : 0;
    }

    /** Returns false if {@code mutations}, which have {@code sourceBytes} with their rows, cannot measure more than {@code maxBytes}. */
    public boolean mayExceed(List<Mutation> mutations, long sourceBytes, long maxBytes) {
        int maxIdBytes = 0;
        for (int index = 0; maxIndexCount > 0 && index < mutations.size(); index++) {
            maxIdBytes = Math.max(maxIdBytes, measureId(mutations.get(index)));
        }
        long maxRecordCount = 2 * maxIndexCount * sourceBytes / MIN_VALUE_BYTES;
        return maxRecordCount * (IntentRecord.OVERHEAD_BYTES + maxIdBytes + SCALAR_KEY_BYTES) > maxBytes;
    }

    private static int measureId(Mutation mutation) {
        EdgeRecord edge = findIndexedEdge(mutation);
        ElementId id =
                edge == null ? WriteCosts.findVertex(mutation) : edge.key().outVertex();
        return (id == null ? 0 : id.getByteCount())
                + (edge == null
                        ? 0
                        : edge.key().inVertex().getByteCount()
                                + edge.key().localId().getByteCount()
                                + edge.key().label().length());
    }

    private static @Nullable EdgeRecord findIndexedEdge(Mutation mutation) {
        return switch (mutation) {
            case Mutation.AddEdge(Direction half, EdgeRecord edge) when half == Direction.OUT -> edge;
            case Mutation.RemoveEdge(Direction half, EdgeRecord edge) when half == Direction.OUT -> edge;
            default -> null;
        };
    }

    /** Returns the end of the mutations from {@code startIndex} on that change one element together. */
    public static int findElementEnd(List<Mutation> mutations, int startIndex) {
        return mutations.get(startIndex) instanceof Mutation.SetProperty write
                ? VertexTable.findEndOfWrites(mutations, startIndex, write.vertex())
                : startIndex + 1;
    }

    /** Measures the mutations of one element, up to {@link #findElementEnd}. Its row must be loaded in full. */
    public long measureElement(List<Mutation> mutations) {
        Mutation first = mutations.getFirst();
        return switch (first) {
            case Mutation.CreateVertex(VertexRecord vertex) -> measurePostings(vertexIndexes, vertex);
            case Mutation.DropVertex drop -> {
                VertexRecord stored = vertices.findNewestVertex(drop.vertex(), vertexKeys);
                yield stored == null ? 0 : measurePostings(vertexIndexes, stored);
            }
            case Mutation.SetProperty write -> measureUpdate(write.vertex(), mutations);
            case Mutation.AddEdge _, Mutation.RemoveEdge _ -> {
                EdgeRecord edge = findIndexedEdge(first);
                yield edge == null || edgeIndexes.isEmpty()
                        ? 0
                        : measurePostings(edgeIndexes, IndexedEdges.convertToRecord(edge));
            }
            case Mutation.PutClaim _, Mutation.RemoveClaim _, Mutation.MarkVertex _ -> 0;
        };
    }

    private long measureUpdate(ElementId id, List<Mutation> writes) {
        Map<String, List<PropertyValue>> written = new HashMap<>();
        for (Mutation mutation : writes) {
            Mutation.SetProperty write = (Mutation.SetProperty) mutation;
            written.put(write.key(), write.values());
        }
        List<IndexDefinition> changed = vertexIndexes.stream()
                .filter(index -> !Collections.disjoint(written.keySet(), index.properties()))
                .toList();
        VertexRecord stored =
                changed.isEmpty() ? null : vertices.findNewestVertex(id, IndexDefinition.listProperties(changed));
        if (stored == null) {
            return 0;
        }
        stored.properties().forEach(written::putIfAbsent);
        return measurePostings(changed, stored)
                + measurePostings(changed, new VertexRecord(id, stored.label(), written));
    }

    private static long measurePostings(List<IndexDefinition> indexes, VertexRecord element) {
        long recordBytes = (long) IntentRecord.OVERHEAD_BYTES + element.id().getByteCount();
        Map<String, Long> keyBytes = new HashMap<>();
        long byteCount = 0;
        for (IndexDefinition index : indexes) {
            int recordCount = element.getValues(index.properties().getFirst()).size();
            if (recordCount > 0 && index.acceptsLabel(element.label())) {
                byteCount += recordCount * recordBytes;
                for (String property : index.properties()) {
                    byteCount += keyBytes.computeIfAbsent(property, _ -> measureKeys(element.getValues(property)));
                }
            }
        }
        return byteCount;
    }

    private static long measureKeys(List<PropertyValue> values) {
        long byteCount = 0;
        for (PropertyValue property : values) {
            byteCount += property.value() instanceof String text
                    ? text.getBytes(StandardCharsets.UTF_8).length
                    : SCALAR_KEY_BYTES;
        }
        return byteCount;
    }
}
