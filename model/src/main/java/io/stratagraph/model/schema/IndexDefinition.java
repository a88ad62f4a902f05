package io.stratagraph.model.schema;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An index on one or several properties of the vertices or edges with one label, or with any. Writes maintain it and its claims also while it
 * is building or dropping.
 *
 * <p>The <b>values</b> of an element are those of the property, or one {@link CompositeValue}. An edge is indexed as its {@link
 * io.stratagraph.model.graph.IndexedEdges record}.
 *
 * @param id is never reused, also after the index is dropped
 * @param readyTimestamp postings and claims are complete at snapshots above it; {@link #BUILDING} while those of
 *     existing data are being added; {@link #DROPPING} while transactions that read its claims may still commit
 */
public record IndexDefinition(
        int id, IndexScope scope, List<IndexType> types, boolean unique, KeyFormat keyFormat, long readyTimestamp) {
    /** The label of an index on all vertices or edges. No element has it. */
    public static final String ANY_LABEL = "";

    public static final long BUILDING = Long.MAX_VALUE;
    public static final long DROPPING = Long.MAX_VALUE - 1;

    public static final Codec<IndexDefinition> CODEC =
            Codec.of(IndexCodecs::writeDefinition, IndexCodecs::readDefinition);

    /** Creates an index on one property of vertices, with the current key format. */
    public IndexDefinition(int id, String label, String property, IndexType type, boolean unique, long readyTimestamp) {
        this(
                id,
                IndexScope.ofVertexProperty(label, property),
                List.of(type),
                unique,
                KeyFormat.CANONICAL,
                readyTimestamp);
    }

    public String label() {
        return scope.label();
    }

    public List<String> properties() {
        return scope.properties();
    }

    public boolean isComposite() {
        return scope.isComposite();
    }

    public boolean coversEdges() {
        return scope.element() == ElementType.EDGE;
    }

    /** The index must not be composite. */
    public String getOnlyProperty() {
        requireSingleProperty();
        return properties().getFirst();
    }

    /** The index must not be composite. */
    public IndexType getOnlyType() {
        requireSingleProperty();
        return types.getFirst();
    }

    private void requireSingleProperty() {
        if (isComposite()) {
            throw new IllegalStateException("index=%s has several properties".formatted(getName()));
        }
    }

    /** Returns whether this is an index of {@code type} on one property of vertices. */
    public boolean isVertexIndexOfType(IndexType type) {
        return types.getFirst() == type && scope.isVertexProperty();
    }

    /** Returns whether a write of {@code key} to a vertex with an accepted label can change its postings. */
    public boolean dependsOnVertexKey(String key) {
        return !coversEdges() && properties().contains(key);
    }

    /** Returns whether {@code edge} has a value in this index. */
    public boolean coversEdge(EdgeRecord edge) {
        return coversEdges()
                && acceptsLabel(edge.key().label())
                && !Collections.disjoint(edge.properties().keySet(), properties());
    }

    /** Returns whether both indexes are unique on the same properties, in any order, and some label is covered by both. */
    public boolean overlapsUniqueIndex(IndexDefinition other) {
        return unique
                && other.unique
                && Set.copyOf(properties()).equals(Set.copyOf(other.properties()))
                && (acceptsLabel(other.label()) || other.acceptsLabel(label()));
    }

    public boolean acceptsLabel(String elementLabel) {
        return label().isEmpty() || label().equals(elementLabel);
    }

    /** Returns the distinct properties of {@code indexes}. */
    public static List<String> listProperties(List<IndexDefinition> indexes) {
        return indexes.stream()
                .flatMap(index -> index.properties().stream())
                .distinct()
                .toList();
    }

    /** Returns the values of an element with {@code elementProperties}, whatever its label. */
    public List<PropertyValue> getValues(Map<String, List<PropertyValue>> elementProperties) {
        if (!isComposite()) {
            return elementProperties.getOrDefault(properties().getFirst(), List.of());
        }
        List<List<Object>> components = new ArrayList<>(types.size());
        boolean hasComponent = false;
        for (String property : properties()) {
            components.add(PropertyValue.unwrapValues(elementProperties.getOrDefault(property, List.of())));
            hasComponent |= !components.getLast().isEmpty();
        }
        return hasComponent ? List.of(PropertyValue.of(new CompositeValue(components))) : List.of();
    }

    /** Returns the {@linkplain #encodeKeys keys} of {@code element}, whatever its label. */
    public List<byte[]> computeKeys(VertexRecord element) {
        return encodeKeys(PropertyValue.unwrapValues(getValues(element.properties())));
    }

    /** Returns the {@linkplain #deriveClaimKeys claims} of {@code vertex}, whatever its label. */
    public List<ClaimKey> computeClaimKeys(VertexRecord vertex) {
        return deriveClaimKeys(getValues(vertex.properties()));
    }

    /** Returns the labels of a query for the vertices that any of {@code indexes} accepts; an empty list accepts all. */
    public static List<String> listAcceptedLabels(List<IndexDefinition> indexes) {
        List<String> labels =
                indexes.stream().map(IndexDefinition::label).distinct().toList();
        return labels.contains(ANY_LABEL) ? List.of() : labels;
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
        return new IndexDefinition(id, scope, types, unique, keyFormat, timestamp);
    }

    public IndexDefinition withCurrentKeyFormat() {
        return new IndexDefinition(id, scope, types, unique, KeyFormat.CANONICAL, readyTimestamp);
    }

    /** Returns whether a value that fits this index may have other keys or claims in the current format. */
    public boolean needsRebuild() {
        return keyFormat == KeyFormat.LITERAL
                && switch (getOnlyType()) {
                    case DOUBLE, DATETIME, TEXT -> true;
                    case IP -> unique;
                    case STRING, LONG, BOOLEAN -> false;
                };
    }

    public String getName() {
        return scope.getName();
    }

    /** Returns the type as a schema file names it, or the list of types. */
    public String formatTypes() {
        return IndexScope.formatComponents(
                types.stream().map(IndexType::getName).toList());
    }

    /** Throws {@code INVALID_REQUEST} unless {@code value} fits. */
    public void checkValue(Object value) {
        if (fitsValue(value)) {
            return;
        }
        if (!(value instanceof CompositeValue composite)) {
            throw StratagraphException.invalidRequest("The value of type=%s does not fit index=%s, which has type=%s"
                    .formatted(value.getClass().getSimpleName(), getName(), formatTypes()));
        }
        int position = composite.findMismatch(types);
        List<Object> values = composite.components().get(position);
        throw StratagraphException.invalidRequest(
                values.size() > 1
                        ? "property=%s would have valueCount=%d, and composite index=%s allows one; write it with the cardinality single"
                                .formatted(properties().get(position), values.size(), getName())
                        : "The value of type=%s does not fit property=%s of index=%s, which has type=%s"
                                .formatted(
                                        values.getFirst().getClass().getSimpleName(),
                                        properties().get(position),
                                        getName(),
                                        types.get(position).getName()));
    }

    /** Returns whether {@link #checkValue} accepts {@code value}. */
    public boolean fitsValue(Object value) {
        return value instanceof CompositeValue composite
                ? composite.findMismatch(types) < 0
                : keyFormat.fits(getOnlyType(), value);
    }

    /** Returns the claim of {@code value} if this index is unique, or null if the value does not fit or lacks a component. */
    public @Nullable ClaimKey findClaimKey(Object value) {
        return fitsValue(value) ? findClaimOfKey(encodeValueKey(value)) : null;
    }

    /** Returns the key of {@code value} itself, without its derived ones. */
    public byte[] encodeValueKey(Object value) {
        return value instanceof CompositeValue composite
                ? composite.encodeKey(types)
                : keyFormat.encodeKey(getOnlyType(), value);
    }

    /** Returns the claim of the fitting value whose {@link #encodeValueKey} is {@code valueKey}, or null if it lacks a component. */
    public @Nullable ClaimKey findClaimOfKey(byte[] valueKey) {
        if (!isComposite()) {
            return ClaimKey.forUniqueValue(id, keyFormat.convertToClaim(types.getFirst(), valueKey));
        }
        List<byte[]> components = IndexKeys.splitComposite(valueKey);
        for (int position = 0; position < components.size(); position++) {
            if (components.get(position)[0] == IndexKeys.ABSENT) {
                return null;
            }
            components.set(position, keyFormat.convertToClaim(types.get(position), components.get(position)));
        }
        return ClaimKey.forUniqueValue(id, IndexKeys.encodeComposite(components.size(), components));
    }

    /** Returns the distinct claims of a vertex with {@code values}. One that does not fit predates the index. */
    public List<ClaimKey> deriveClaimKeys(List<PropertyValue> values) {
        List<ClaimKey> keys = new ArrayList<>(values.size());
        for (PropertyValue value : values) {
            ClaimKey key = findClaimKey(value.value());
            if (key != null) {
                keys.add(key);
            }
        }
        return keys.size() > 1 ? keys.stream().distinct().toList() : keys;
    }

    /** Returns the distinct keys, in ascending order, of an element with exactly {@code values}. No search needs one that lacks the first component. */
    public List<byte[]> encodeKeys(List<?> values) {
        if (values.isEmpty()) {
            return List.of();
        }
        if (values.getFirst() instanceof CompositeValue composite) {
            return composite.components().getFirst().isEmpty() && fitsValue(composite)
                    ? List.of()
                    : List.of(composite.encodeKey(types));
        }
        IndexType type = getOnlyType();
        if (values.size() == 1 && (coversEdges() || !type.hasDerivedKeys())) {
            return List.of(keyFormat.encodeKey(type, values.getFirst()));
        }
        return new SortedKeys(keys -> {
            for (Object value : values) {
                keys.accept(keyFormat.encodeKey(type, value));
                keyFormat.encodeDerivedKeys(type, value, keys);
            }
            if (values.size() > 1) {
                keys.accept(IndexKeys.encodeTag(IndexKeys.MULTI_VALUED));
            }
        });
    }

    /**
     * Emits the records of a commit that replaces all {@code oldValues} by {@code newValues}. A key is made live only
     * if it was not, and a key that remains is never retired.
     */
    public void deriveIntents(
            ElementId vertexId, List<?> oldValues, List<?> newValues, long timestamp, Consumer<IntentRecord> sink) {
        emitIntents(vertexId, encodeKeys(oldValues), encodeKeys(newValues), timestamp, sink);
    }

    /** Like {@link #deriveIntents}, with the results of {@link #encodeKeys}. */
    public void emitIntents(
            ElementId vertexId,
            List<byte[]> oldKeys,
            List<byte[]> newKeys,
            long timestamp,
            Consumer<IntentRecord> sink) {
        emitDifference(oldKeys, newKeys, key -> sink.accept(new IntentRecord(id, vertexId, key, false, timestamp)));
        emitDifference(newKeys, oldKeys, key -> sink.accept(new IntentRecord(id, vertexId, key, true, timestamp)));
    }

    /**
     * Emits the records of a blind write of {@code lateKeys} that applies after a newer write of {@code
     * storedKeys}: snapshots between the two see the late values, so their keys count as retired by the newer write.
     */
    public void deriveSupersededIntents(
            ElementId vertexId,
            List<byte[]> lateKeys,
            List<byte[]> storedKeys,
            long storedTimestamp,
            Consumer<IntentRecord> sink) {
        emitDifference(
                lateKeys, storedKeys, key -> sink.accept(new IntentRecord(id, vertexId, key, false, storedTimestamp)));
    }

    private static void emitDifference(List<byte[]> keys, List<byte[]> sortedExcluded, Consumer<byte[]> sink) {
        Iterator<byte[]> remaining = sortedExcluded.iterator();
        byte[] excluded = {};
        for (byte[] key : keys) {
            while (remaining.hasNext() && Arrays.compareUnsigned(excluded, key) < 0) {
                excluded = remaining.next();
            }
            if (!Arrays.equals(excluded, key)) {
                sink.accept(key);
            }
        }
    }
}
