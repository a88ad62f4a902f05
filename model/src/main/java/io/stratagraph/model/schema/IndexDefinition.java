package io.stratagraph.model.schema;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.MalformedDataException;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.PropertyValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An index on one property of the vertices with one label, or of all vertices. Writes maintain it and its claims also while it is building
 * or dropping.
 *
 * @param id is never reused, also after the index is dropped
 * @param readyTimestamp postings and claims are complete at snapshots above it; {@link #BUILDING} while those of
 *     existing data are being added; {@link #DROPPING} while transactions that read its claims may still commit
 */
public record IndexDefinition(
        int id,
        String label,
        String property,
        IndexType type,
        boolean unique,
        KeyFormat keyFormat,
        long readyTimestamp) {
    /** The label of an index on all vertices. No vertex has it. */
    public static final String ANY_LABEL = "";

    public static final long BUILDING = Long.MAX_VALUE;
    public static final long DROPPING = Long.MAX_VALUE - 1;

    /** One byte holds {@code keyFormat} above {@code unique}, so the boolean of release 0.1.0 reads as literal. */
    public static final Codec<IndexDefinition> CODEC =
            Codec.of(IndexDefinition::writeDefinition, IndexDefinition::readDefinition);

    private static final Codec<IndexType> TYPE_CODEC = Codecs.forType(IndexType.class);

    /** Creates an index with the current key format. */
    public IndexDefinition(int id, String label, String property, IndexType type, boolean unique, long readyTimestamp) {
        this(id, label, property, type, unique, KeyFormat.CANONICAL, readyTimestamp);
    }

    public boolean covers(String otherLabel, String otherProperty) {
        return property.equals(otherProperty) && label.equals(otherLabel);
    }

    /** Returns whether both indexes are unique on one property, and some label is covered by both. */
    public boolean overlapsUniqueIndex(IndexDefinition other) {
        return unique
                && other.unique
                && property.equals(other.property)
                && (acceptsLabel(other.label) || other.acceptsLabel(label));
    }

    public boolean acceptsLabel(String vertexLabel) {
        return label.isEmpty() || label.equals(vertexLabel);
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
        return new IndexDefinition(id, label, property, type, unique, keyFormat, timestamp);
    }

    public IndexDefinition withCurrentKeyFormat() {
        return new IndexDefinition(id, label, property, type, unique, readyTimestamp);
    }

    /** Returns whether a value that fits this index may have other keys or claims in the current format. */
    public boolean needsRebuild() {
        return keyFormat == KeyFormat.LITERAL
                && switch (type) {
                    case DOUBLE, DATETIME, TEXT -> true;
                    case IP -> unique;
                    case STRING, LONG, BOOLEAN -> false;
                };
    }

    public String getName() {
        return formatName(label, property);
    }

    /** Returns {@code label.property}, with an asterisk for {@link #ANY_LABEL}. */
    public static String formatName(String label, String property) {
        return (label.isEmpty() ? "*" : label) + "." + property;
    }

    /** Throws {@code INVALID_REQUEST} unless {@code value} fits the type. */
    public void checkValue(Object value) {
        if (!keyFormat.fits(type, value)) {
            throw StratagraphException.invalidRequest("The value of type=%s does not fit index=%s, which has type=%s"
                    .formatted(value.getClass().getSimpleName(), getName(), type.getName()));
        }
    }

    /** Returns whether {@link #checkValue} accepts {@code value}. */
    public boolean fitsValue(Object value) {
        return keyFormat.fits(type, value);
    }

    /** Returns the claim of {@code value} if this index is unique, or null if the value does not fit. */
    public @Nullable ClaimKey findClaimKey(Object value) {
        return keyFormat.fits(type, value) ? ClaimKey.forUniqueValue(id, keyFormat.encodeClaim(type, value)) : null;
    }

    /** Returns the key of {@code value} itself, without its derived ones. */
    public byte[] encodeValueKey(Object value) {
        return keyFormat.encodeKey(type, value);
    }

    /** Returns the claim of the fitting value whose {@link #encodeValueKey} is {@code valueKey}. */
    public ClaimKey toClaimKey(byte[] valueKey) {
        return ClaimKey.forUniqueValue(
                id, type == IndexType.IP ? keyFormat.encodeClaim(type, IndexKeys.decodeString(valueKey)) : valueKey);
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

    /** Returns the distinct keys, in ascending order, of a vertex whose property has exactly {@code values}. */
    public List<byte[]> encodeKeys(List<?> values) {
        if (values.isEmpty()) {
            return List.of();
        }
        if (values.size() == 1 && !type.hasDerivedKeys()) {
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

    private static void writeDefinition(ByteWriter writer, IndexDefinition index) {
        writer.writeVarInt(index.id);
        writer.writeString(index.label);
        writer.writeString(index.property);
        TYPE_CODEC.encode(writer, index.type);
        writer.writeByte(index.keyFormat.ordinal() << 1 | (index.unique ? 1 : 0));
        writer.writeVarLong(index.readyTimestamp);
    }

    private static IndexDefinition readDefinition(ByteReader reader) {
        int id = reader.readVarInt();
        String label = reader.readName();
        String property = reader.readName();
        IndexType type = TYPE_CODEC.decode(reader);
        int flags = reader.readByte();
        int formatOrdinal = flags >> 1;
        if (formatOrdinal >= KeyFormat.values().length) {
            throw new MalformedDataException("Unknown keyFormat=%d of index id=%d".formatted(formatOrdinal, id));
        }
        return new IndexDefinition(
                id, label, property, type, (flags & 1) != 0, KeyFormat.values()[formatOrdinal], reader.readVarLong());
    }
}
