package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.AppendedValues;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Measures the writes of one transaction, and enforces the {@link TransactionLimits} on them. No limit prevents removing one stored edge. */
final class WriteSize {
    /** The most that encoding adds to a measured value or name. */
    private static final int ENCODING_OVERHEAD_BYTES = 16;

    private int writeCount;

    /** The names and values that are written, and those of the edges that are removed. */
    private long byteCount;

    private long largestRemovalBytes;

    /** The ids that the commit repeats, which count only toward its memory. */
    private long idBytes;

    private long measuredCount;
    private long postingBytes;
    private final boolean isLimited;
    private final boolean limitsPostings;

    WriteSize(WriteOptions options) {
        this.isLimited = options.limitsBytes();
        this.limitsPostings = options.limitsPostings();
    }

    int getWriteCount() {
        return writeCount;
    }

    long getByteCount() {
        return byteCount;
    }

    long getIdBytes() {
        return idBytes;
    }

    boolean isLimited() {
        return isLimited;
    }

    /** Counts one changed element or vertex property, whose mutations hold {@code addedIdBytes} of ids. */
    void chargeWrite(int addedIdBytes) {
        if (++writeCount > TransactionLimits.MAX_WRITE_COUNT) {
            throw StratagraphException.invalidRequest(
                    ("The transaction exceeds maxWriteCount=%d, which includes the edges of dropped vertices; "
                                    + "split it, for example with bothE().limit(10000).drop()")
                            .formatted(TransactionLimits.MAX_WRITE_COUNT));
        }
        idBytes += addedIdBytes;
    }

    void chargeEdgeWrite(EdgeKey edge) {
        chargeWrite(2
                * (edge.outVertex().getByteCount()
                        + edge.inVertex().getByteCount()
                        + edge.localId().getByteCount()));
    }

    void chargeRemoval(EdgeRecord stored) {
        chargeEdgeWrite(stored.key());
        long size = measureProperties(stored.properties(), Map.of(), false);
        largestRemovalBytes = Math.max(largestRemovalBytes, size);
        chargeBytes(size);
    }

    /** Charges the new version of a stored edge. Only the values that differ from its {@code properties} are checked. */
    void chargeCopy(Map<String, Object> properties, Map<String, Object> newProperties) {
        byteCount += measureProperties(properties, Map.of(), false);
        chargeReplacement(properties, newProperties);
    }

    /** Replaces the charge of the edge properties {@code previous}. */
    void chargeReplacement(Map<String, Object> previous, Map<String, Object> properties) {
        chargeBytes(
                measureProperties(properties, previous, isLimited) - measureProperties(previous, properties, false));
    }

    /** Only growth counts, so that appending n values costs n and not n squared bytes. */
    void chargeValues(String key, List<PropertyValue> previous, List<PropertyValue> values) {
        int nameSize = TransactionLimits.measureName("property key", key);
        long growth = measureUnsharedValues(key, values, previous) - measureUnsharedValues(key, previous, values);
        chargeBytes(Math.max(0, growth) + (previous.isEmpty() ? nameSize : 0));
    }

    /** Charges {@code values} of a text index, in which every other character may start a word whose posting repeats {@code vertex}. */
    void chargeWords(ElementId vertex, List<PropertyValue> values) {
        for (PropertyValue property : values) {
            postingBytes +=
                    property.value() instanceof String text ? (long) text.length() * vertex.getByteCount() / 2 : 0;
        }
        if (limitsPostings && postingBytes > TransactionLimits.MAX_POSTING_BYTES) {
            throw StratagraphException.invalidRequest(
                    "The indexed words of the transaction may repeat their vertex ids in postingBytes=%d, above maxPostingBytes=%d; split it, or use shorter ids"
                            .formatted(postingBytes, TransactionLimits.MAX_POSTING_BYTES));
        }
    }

    void chargeBytes(long size) {
        byteCount += size;
        if (isLimited && byteCount - largestRemovalBytes > TransactionLimits.MAX_WRITE_BYTES) {
            throw StratagraphException.invalidRequest("The transaction writes byteCount=%d, above maxWriteBytes=%d"
                    .formatted(byteCount, TransactionLimits.MAX_WRITE_BYTES));
        }
    }

    /** Checks the encoded size of {@code created}. Storage checks only changed vertices, since it cannot tell a restore from another creation. */
    void checkCreatedVertex(VertexRecord created) {
        // A measured character has at most three bytes.
        boolean mayExceedLimit =
                3 * (byteCount + idBytes) + ENCODING_OVERHEAD_BYTES * measuredCount > VertexRecord.MAX_BYTES;
        if (isLimited
                && mayExceedLimit
                && VertexRecord.PROPERTIES_CODEC.toBytes(created.properties()).length
                                + created.label().length()
                        > VertexRecord.MAX_BYTES) {
            throw StratagraphException.invalidRequest(VertexRecord.describeOversizedVertex(created.id()));
        }
    }

    /** Measures the {@code values} that {@code others} does not hold at the same index. */
    @SuppressWarnings("ReferenceEquality")
    private long measureUnsharedValues(String key, List<PropertyValue> values, List<PropertyValue> others) {
        long size = 0;
        for (int index = AppendedValues.countSharedValues(values, others); index < values.size(); index++) {
            PropertyValue value = values.get(index);
            if (index >= others.size() || others.get(index) != value) {
                size += measureValue(key, value.value(), isLimited)
                        + measureProperties(value.metaProperties(), Map.of(), isLimited);
                Object id = value.id();
                idBytes += id == null ? 0 : TransactionLimits.measureValue(key, id, Integer.MAX_VALUE);
            }
        }
        return size;
    }

    /** Measures the {@code properties} whose values {@code others} does not hold. */
    @SuppressWarnings("ReferenceEquality")
    private long measureProperties(Map<String, Object> properties, Map<String, Object> others, boolean limitsValues) {
        long size = 0;
        if (!properties.isEmpty()) {
            for (Map.Entry<String, Object> property : properties.entrySet()) {
                String key = property.getKey();
                if (others.get(key) != property.getValue()) {
                    size += TransactionLimits.measureName("property key", key)
                            + measureValue(key, property.getValue(), limitsValues);
                }
            }
        }
        return size;
    }

    private int measureValue(String key, Object value, boolean limitsValue) {
        measuredCount++;
        // No release has stored a larger scalar.
        boolean hasLimit = limitsValue || !(value instanceof Collection || value instanceof Map);
        return TransactionLimits.measureValue(
                key, value, hasLimit ? TransactionLimits.MAX_VALUE_BYTES : Integer.MAX_VALUE);
    }
}
