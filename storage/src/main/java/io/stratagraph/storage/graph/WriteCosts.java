package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.VertexRow;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a leader how large mutations make their vertices, before it admits them. Changes nothing. */
final class WriteCosts {
    /** The rows that one transaction may have loaded in full to compute their exact lengths. */
    private static final long MAX_INSPECTED_BYTES = 64 << 20;

    /** The net effect of a transaction on one row. */
    private static final class RowWrites {
        /** The length of each written field, which is 0 for a removal. */
        final Map<String, Integer> fieldLengths = new HashMap<>(4);

        /** Whether the vertex is dropped or created. The front server limits a creation, because a restore may exceed the limit. */
        boolean hidesStored;

        long sumFieldLengths() {
            long length = 0;
            for (int fieldLength : fieldLengths.values()) {
                length += fieldLength;
            }
            return length;
        }
    }

    private final VertexTable vertices;
    private final NameDictionary names;

    WriteCosts(VertexTable vertices, NameDictionary names) {
        this.vertices = vertices;
        this.names = names;
    }

    /** Returns the vertex whose row {@code mutation} writes, or null. */
    static @Nullable ElementId findVertex(Mutation mutation) {
        return mutation instanceof Mutation.CreateVertex create
                ? create.vertex().id()
                : mutation.findRewrittenVertex();
    }

    /** Returns the vertices whose whole rows {@link #findOversizedVertex} reads. */
    Set<ElementId> findInspectedVertices(List<Mutation> mutations, int maxBytes) {
        return selectInspectedVertices(collectWrites(mutations), maxBytes);
    }

    @Nullable
    ElementId findOversizedVertex(List<Mutation> mutations, int maxBytes) {
        Map<ElementId, RowWrites> writesByVertex = collectWrites(mutations);
        Set<ElementId> inspectedIds = selectInspectedVertices(writesByVertex, maxBytes);
        for (Map.Entry<ElementId, RowWrites> entry : writesByVertex.entrySet()) {
            ElementId id = entry.getKey();
            long excessBytes = computeExcessBytes(id, entry.getValue(), maxBytes);
            if (excessBytes > (inspectedIds.contains(id) ? sumOverwrittenLengths(id, entry.getValue()) : 0)) {
                return id;
            }
        }
        return null;
    }

    private Set<ElementId> selectInspectedVertices(Map<ElementId, RowWrites> writesByVertex, int maxBytes) {
        Set<ElementId> ids = new LinkedHashSet<>();
        long byteCount = 0;
        for (Map.Entry<ElementId, RowWrites> entry : writesByVertex.entrySet()) {
            if (byteCount < MAX_INSPECTED_BYTES
                    && !entry.getValue().hidesStored
                    && computeExcessBytes(entry.getKey(), entry.getValue(), maxBytes) > 0) {
                ids.add(entry.getKey());
                byteCount += vertices.getRowLength(entry.getKey());
            }
        }
        return ids;
    }

    /** Returns by how much the row would exceed both {@code maxBytes} and its present length, if no field were overwritten. */
    private long computeExcessBytes(ElementId id, RowWrites writes, int maxBytes) {
        int baseLength = writes.hidesStored ? 0 : vertices.getRowLength(id);
        return baseLength + writes.sumFieldLengths() - Math.max(maxBytes, baseLength);
    }

    private long sumOverwrittenLengths(ElementId id, RowWrites writes) {
        Slice row = vertices.getNewestRow(id);
        if (row.isEmpty()) {
            return 0;
        }
        long length = 0;
        for (VertexRow fields = VertexRow.open(row); fields.nextField(); ) {
            if (writes.fieldLengths.containsKey(fields.readName(names))) {
                length += fields.getFieldEnd() - fields.getFieldOffset();
            }
        }
        return length;
    }

    private Map<ElementId, RowWrites> collectWrites(List<Mutation> mutations) {
        Map<ElementId, RowWrites> writesByVertex = new LinkedHashMap<>(4);
        for (Mutation mutation : mutations) {
            ElementId id = findVertex(mutation);
            if (id == null) {
                continue;
            }
            RowWrites writes = writesByVertex.computeIfAbsent(id, _ -> new RowWrites());
            if (mutation instanceof Mutation.SetProperty write) {
                writes.fieldLengths.put(write.key(), computeFieldLength(write.key(), write.values()));
            } else {
                writes.fieldLengths.clear();
                writes.hidesStored = true;
            }
        }
        return writesByVertex;
    }

    private int computeFieldLength(String key, List<PropertyValue> values) {
        ByteWriter field = new ByteWriter();
        VertexRow.writeField(field, names.encode(key), Version.ZERO, values);
        return values.isEmpty() ? 0 : field.getSize();
    }
}
