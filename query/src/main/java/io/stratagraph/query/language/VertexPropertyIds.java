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
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final int HASHED_ID_SHIFT = Long.SIZE - 53;

    /** Exceeds the number of values that one write can hold. */
    private static final long INDEX_LIMIT = 1 << 24;

    /** A stored hashed id is recognized up to this many indexes before its own. A random supplied id matches with probability 2^-45. */
    private static final int MAX_MOVE_DISTANCE = 255;

    private final ElementId vertex;
    private final String key;

    /** What precedes the index in a derived id. Null until the first use, because most requests read no id. */
    private @Nullable String derivedIdPrefix;

    /** Is set with {@code derivedIdPrefix}. */
    private long hashBase;

    /** Spares {@link #findHashedId} the parsing of the id that was just derived. */
    private @Nullable String lastDerivedId;

    private long lastDerivedIndex;

    public VertexPropertyIds(ElementId vertex, String key) {
        this.vertex = vertex;
        this.key = key;
    }

    private String getDerivedIdPrefix() {
        if (derivedIdPrefix == null) {
            byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
            hashBase = vertex.getHash() + Slots.hash(keyBytes, 0, keyBytes.length);
            ByteWriter parts = new ByteWriter(vertex.getByteCount() + keyBytes.length + 2 * Long.BYTES);
            vertex.writeTo(parts);
            parts.writeBytes(keyBytes);
            derivedIdPrefix = PREFIX + ENCODER.encodeToString(parts.toByteArray()) + "~";
        }
        return derivedIdPrefix;
    }

    /** Returns the id of the first value of {@code key}, if that has no stored id. */
    public static String deriveFirstId(ElementId vertex, String key) {
        return new VertexPropertyIds(vertex, key).getDerivedIdPrefix() + 0;
    }

    /** Returns an id to store with a value of {@code vertex} whose derived id may be taken. Its length depends on neither the vertex id nor the key. */
    public static String generateId(RandomGenerator random, ElementId vertex) {
        ByteWriter parts = new ByteWriter(2 * Long.BYTES);
        parts.writeLong(vertex.getHash());
        parts.writeLong(random.nextLong());
        return PREFIX + ENCODER.encodeToString(parts.toByteArray());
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
        boolean mayRepeat = mayRepeatId(values);
        List<Object> ids = new ArrayList<>(values.size());
        Set<Object> usedIds = HashSet.newHashSet(mayRepeat ? values.size() : 0);
        for (PropertyValue value : values) {
            long index = ids.size();
            Object id = source.getId(index, value);
            while (mayRepeat && !usedIds.add(id) && value.id() == null) {
                index += INDEX_LIMIT;
                id = source.getId(index, value);
            }
            ids.add(id);
        }
        return ids;
    }

    /** Returns whether a value without a stored id follows one with a stored id, which may be the id that its index derives. */
    public static boolean mayRepeatId(List<PropertyValue> values) {
        for (int index = 1; index < values.size(); index++) {
            if (values.get(index).id() == null && values.get(index - 1).id() != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns the id of {@code value} at {@code index}, if it has a stored id or its list does not {@linkplain #mayRepeatId repeat one}. */
    public Object getId(long index, PropertyValue value) {
        Object storedId = value.id();
        if (storedId instanceof Long number) {
            String prefix = getDerivedIdPrefix();
            for (long formerIndex = index; formerIndex <= index + MAX_MOVE_DISTANCE; formerIndex++) {
                long hash = Slots.hash(hashBase + formerIndex);
                if (number == hash >>> HASHED_ID_SHIFT || number == hash >>> 1) {
                    return prefix + formerIndex;
                }
            }
        }
        if (storedId != null) {
            return storedId;
        }
        lastDerivedIndex = index;
        lastDerivedId = getDerivedIdPrefix() + index;
        return lastDerivedId;
    }

    /** Returns the id that release 0.3.0 gave to the property that has {@code id}, or null if {@code id} is not a derived one. */
    public @Nullable Long findHashedId(Object id) {
        long index = id.equals(lastDerivedId) ? lastDerivedIndex : parseIndex(id);
        return index < 0 ? null : Slots.hash(hashBase + index) >>> HASHED_ID_SHIFT;
    }

    /** Returns the index in {@code id}, or -1 if it is not a derived one. */
    private long parseIndex(Object id) {
        String prefix = getDerivedIdPrefix();
        return id instanceof String text && text.startsWith(prefix)
                ? NumberUtils.toLong(text.substring(prefix.length()), -1)
                : -1;
    }
}
