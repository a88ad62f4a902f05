package io.stratagraph.model.schema;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.IntentRecord;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * An index on one property of the vertices with one label. Writes maintain it and its claims also while it is building
 * or dropping.
 *
 * @param id is never reused, also after the index is dropped
 * @param readyTimestamp postings and claims are complete at snapshots above it; {@link #BUILDING} while those of
 *     existing data are being added; {@link #DROPPING} while transactions that read its claims may still commit
 */
public record IndexDefinition(
        int id, String label, String property, IndexType type, boolean unique, long readyTimestamp) {
    public static final long BUILDING = Long.MAX_VALUE;
    public static final long DROPPING = Long.MAX_VALUE - 1;

    public boolean covers(String otherLabel, String otherProperty) {
        return property.equals(otherProperty) && label.equals(otherLabel);
    }

    public boolean isBuilding() {
        return readyTimestamp == BUILDING;
    }

    public boolean isDropping() {
        return readyTimestamp == DROPPING;
    }

    /** Returns whether reads at {@code timestamp} may rely on the postings and claims. */
    public boolean isReadyAt(long timestamp) {
        return timestamp > readyTimestamp;
    }

    public IndexDefinition withReadyTimestamp(long timestamp) {
        return new IndexDefinition(id, label, property, type, unique, timestamp);
    }

    /** Returns {@code label.property}. */
    public String getName() {
        return label + "." + property;
    }

    /** Throws {@code INVALID_REQUEST} unless {@code value} fits the type. */
    public void checkValue(Object value) {
        if (!type.fits(value)) {
            throw StratagraphException.invalidRequest("The value of type=%s does not fit index=%s, which has type=%s"
                    .formatted(value.getClass().getSimpleName(), getName(), type.getName()));
        }
    }

    /** Returns the distinct keys, in ascending order, of a vertex whose property has exactly {@code values}. */
    public List<byte[]> encodeKeys(List<?> values) {
        if (values.isEmpty()) {
            return List.of();
        }
        if (values.size() == 1 && !type.hasDerivedKeys()) {
            return List.of(type.encodeKey(values.getFirst()));
        }
        TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        for (Object value : values) {
            keys.add(type.encodeKey(value));
            type.encodeDerivedKeys(value, keys::add);
        }
        if (values.size() > 1) {
            keys.add(IndexKeys.encodeTag(IndexKeys.MULTI_VALUED));
        }
        return List.copyOf(keys);
    }

    /**
     * Emits the records of a commit that replaces all {@code oldValues} by {@code newValues}. A key is made live only
     * if it was not, and a key that remains is never retired.
     */
    public void deriveIntents(
            ElementId vertexId, List<?> oldValues, List<?> newValues, long timestamp, Consumer<IntentRecord> sink) {
        List<byte[]> oldKeys = encodeKeys(oldValues);
        List<byte[]> newKeys = encodeKeys(newValues);
        emitDifference(oldKeys, newKeys, key -> sink.accept(new IntentRecord(id, vertexId, key, false, timestamp)));
        emitDifference(newKeys, oldKeys, key -> sink.accept(new IntentRecord(id, vertexId, key, true, timestamp)));
    }

    /**
     * Emits the records of a blind write of {@code lateValues} that applies after a newer write of {@code
     * storedValues}: snapshots between the two see the late values, so their keys count as retired by the newer write.
     */
    public void deriveSupersededIntents(
            ElementId vertexId,
            List<?> lateValues,
            List<?> storedValues,
            long storedTimestamp,
            Consumer<IntentRecord> sink) {
        emitDifference(
                encodeKeys(lateValues),
                encodeKeys(storedValues),
                key -> sink.accept(new IntentRecord(id, vertexId, key, false, storedTimestamp)));
    }

    private static void emitDifference(List<byte[]> keys, List<byte[]> sortedExcluded, Consumer<byte[]> sink) {
        for (byte[] key : keys) {
            if (Collections.binarySearch(sortedExcluded, key, Arrays::compareUnsigned) < 0) {
                sink.accept(key);
            }
        }
    }
}
