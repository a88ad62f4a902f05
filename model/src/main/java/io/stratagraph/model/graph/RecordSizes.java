package io.stratagraph.model.graph;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the heap size of decoded vertex and edge records, which a request charges to its memory account. */
public final class RecordSizes {
    public static final int SCALAR_BYTES = 24;
    public static final int VERTEX_BYTES = 80;
    public static final int EDGE_BYTES = 200;
    public static final int ENTRY_BYTES = 48;

    private RecordSizes() {}

    /** Returns the size of the vertex and edge records among {@code items}. */
    public static long estimateRecordBytes(List<?> items) {
        long byteCount = 0;
        for (Object item : items) {
            if (item instanceof VertexRecord vertex) {
                byteCount += estimateVertexBytes(vertex);
            } else if (item instanceof EdgeRecord edge) {
                byteCount += estimateEdgeBytes(edge);
            }
        }
        return byteCount;
    }

    public static long estimateVertexBytes(VertexRecord vertex) {
        if (vertex.properties() instanceof EncodedProperties properties) {
            return VERTEX_BYTES + properties.estimateBytes();
        }
        long byteCount = VERTEX_BYTES;
        for (List<PropertyValue> values : vertex.properties().values()) {
            byteCount += values instanceof SizedValueList sized ? sized.estimateBytes() : sumPropertyBytes(values);
        }
        return byteCount;
    }

    public static long sumPropertyBytes(List<PropertyValue> values) {
        long byteCount = 0;
        for (int index = 0; index < values.size(); index++) {
            PropertyValue value = values.get(index);
            byteCount += ENTRY_BYTES
                    + estimateValueBytes(value.value())
                    + (value.metaProperties().isEmpty() ? 0 : estimateMapBytes(value.metaProperties()));
        }
        return byteCount;
    }

    public static long estimateEdgeBytes(EdgeRecord edge) {
        long[] byteCount = {EDGE_BYTES + ENTRY_BYTES};
        edge.properties().forEach((_, value) -> byteCount[0] += estimateValueBytes(value));
        return byteCount[0];
    }

    /** The codec limits the nesting of a stored value. */
    private static long estimateValueBytes(@Nullable Object value) {
        if (value instanceof Number) {
            return SCALAR_BYTES;
        }
        if (value instanceof String text) {
            return ENTRY_BYTES + (long) text.length();
        }
        return switch (value) {
            case ByteBuffer bytes -> ENTRY_BYTES + (long) bytes.remaining();
            case Collection<?> items -> ENTRY_BYTES + sumValueBytes(items);
            case Map<?, ?> map -> estimateMapBytes(map);
            case null, default -> SCALAR_BYTES;
        };
    }

    private static long estimateMapBytes(Map<?, ?> map) {
        long[] byteCount = {ENTRY_BYTES};
        map.forEach((key, value) -> byteCount[0] += estimateValueBytes(key) + estimateValueBytes(value));
        return byteCount[0];
    }

    private static long sumValueBytes(Collection<?> values) {
        long byteCount = 0;
        for (Object value : values) {
            byteCount += estimateValueBytes(value);
        }
        return byteCount;
    }
}
