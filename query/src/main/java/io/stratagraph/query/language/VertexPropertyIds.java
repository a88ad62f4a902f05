package io.stratagraph.query.language;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.PropertyValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/**
 * The ids of the values of one key of a vertex. A value without a stored id has a <em>derived</em> one: a string that encodes the
 * vertex id, the key and the value's index, and so is unique in the graph. A value stores its derived id when its index changes.
 *
 * <p>Releases up to 0.3.0 derived a <em>hashed</em> id from the same parts: 53 bits, or 63 in 0.1.0. One that they stored reads as the derived id
 * of its index.
 */
public final class VertexPropertyIds {
    private static final String PREFIX = "p~";
    private static final int HASHED_ID_SHIFT = Long.SIZE - 53;

    /** Exceeds the number of values that one write can hold. */
    private static final long INDEX_LIMIT = 1 << 24;

    /** A stored hashed id is recognized up to this many indexes before its own. A random supplied id matches with probability 2^-45. */
    private static final int MAX_MOVE_DISTANCE = 255;

    private final ElementId vertex;
    private final String key;

    /** What precedes the index in a derived id. */
    private final String derivedIdPrefix;

    public VertexPropertyIds(ElementId vertex, String key) {
        this.vertex = vertex;
        this.key = key;
        ByteWriter parts = new ByteWriter();
        vertex.writeTo(parts);
        parts.writeString(key);
        derivedIdPrefix = formatId(parts) + "~";
    }

    /** Returns the id of the first value of {@code key}, if that has no stored id. */
    public static String deriveFirstId(ElementId vertex, String key) {
        return new VertexPropertyIds(vertex, key).derivedIdPrefix + 0;
    }

    /** Returns an id to store with a value of {@code vertex} whose derived id may be taken. Its length depends on neither the vertex id nor the key. */
    public static String generateId(RandomGenerator random, ElementId vertex) {
        ByteWriter parts = new ByteWriter();
        parts.writeLong(vertex.getHash());
        parts.writeLong(random.nextLong());
        return formatId(parts);
    }

    private static String formatId(ByteWriter parts) {
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(parts.toByteArray());
    }

    /**
     * Returns the ids of all {@code values} of {@code key}. A value that moved forward has stored the id of its former index,
     * so one that is loaded at that index takes the id of an index beyond all values.
     */
    public static List<Object> listIds(ElementId vertex, String key, List<PropertyValue> values) {
        VertexPropertyIds source = new VertexPropertyIds(vertex, key);
        if (values.size() == 1) {
            return List.of(source.getId(0, values.getFirst()));
        }
        List<Object> ids = new ArrayList<>(values.size());
        Set<Object> usedIds = HashSet.newHashSet(values.size());
        for (PropertyValue value : values) {
            long index = ids.size();
            Object id = source.getId(index, value);
            while (!usedIds.add(id) && value.id() == null) {
                index += INDEX_LIMIT;
                id = source.getId(index, value);
            }
            ids.add(id);
        }
        return ids;
    }

    /** Returns the id of the value at {@code index} of {@code values}. Only a derived id depends on the earlier values. */
    public static Object getId(ElementId vertex, String key, List<PropertyValue> values, int index) {
        PropertyValue value = values.get(index);
        return value.id() == null
                ? listIds(vertex, key, values.subList(0, index + 1)).getLast()
                : new VertexPropertyIds(vertex, key).getId(index, value);
    }

    private Object getId(long index, PropertyValue value) {
        Object storedId = value.id();
        if (storedId instanceof Long number) {
            long hashBase = computeHashBase();
            for (long formerIndex = index; formerIndex <= index + MAX_MOVE_DISTANCE; formerIndex++) {
                long hash = Slots.hash(hashBase + formerIndex);
                if (number == hash >>> HASHED_ID_SHIFT || number == hash >>> 1) {
                    return derivedIdPrefix + formerIndex;
                }
            }
        }
        return storedId == null ? derivedIdPrefix + index : storedId;
    }

    /** Returns the id that release 0.3.0 gave to the property that has {@code id}, or null if {@code id} is not a derived one. */
    public @Nullable Long findHashedId(Object id) {
        long index = id instanceof String text && text.startsWith(derivedIdPrefix)
                ? NumberUtils.toLong(text.substring(derivedIdPrefix.length()), -1)
                : -1;
        return index < 0 ? null : Slots.hash(computeHashBase() + index) >>> HASHED_ID_SHIFT;
    }

    private long computeHashBase() {
        byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
        return vertex.getHash() + Slots.hash(keyBytes, 0, keyBytes.length);
    }
}
