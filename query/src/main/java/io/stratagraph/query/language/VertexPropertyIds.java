package io.stratagraph.query.language;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.graph.PropertyValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The ids of vertex properties. A value without a stored id has the top 53 bits of a hash of its vertex, key and index,
 * which JavaScript represents exactly.
 *
 * <p>Release 0.1.0 took 63 bits, and stored them for a value whose index changed. Such an id is shortened in the same
 * way. Inverting the hash distinguishes it from an id that a client supplied.
 */
public final class VertexPropertyIds {
    private static final int ID_BITS = 53;
    private static final int WIDE_ID_BITS = 63;

    /** Exceeds the number of values that one write can hold. A random supplied id matches with probability 2^-39. */
    private static final long INDEX_LIMIT = 1 << 24;

    private VertexPropertyIds() {}

    /**
     * Returns the ids of all {@code values} of {@code key}. A value that moved forward has stored the id of its former index,
     * so one that is loaded at that index takes the id of an index beyond all values.
     */
    public static List<Object> listIds(ElementId vertex, String key, List<PropertyValue> values) {
        if (values.size() == 1) {
            return List.of(getId(vertex, key, 0, values.getFirst()));
        }
        List<Object> ids = new ArrayList<>(values.size());
        Set<Object> usedIds = HashSet.newHashSet(values.size());
        for (PropertyValue value : values) {
            long index = ids.size();
            Object id = getId(vertex, key, index, value);
            while (!usedIds.add(id) && value.id() == null) {
                index += INDEX_LIMIT;
                id = getId(vertex, key, index, value);
            }
            ids.add(id);
        }
        return ids;
    }

    /** Returns the id of {@code value}, which is at {@code index} among the values of {@code key}. */
    static Object getId(ElementId vertex, String key, long index, PropertyValue value) {
        Object storedId = value.id();
        if (storedId == null) {

            return Slots.hash(computeHashBase(vertex, key) + index) >>> (Long.SIZE - ID_BITS);
        }
        if (storedId instanceof Long id
                && id >= 1L << ID_BITS
                && isDerivedId(id, WIDE_ID_BITS, computeHashBase(vertex, key))) {
            return id >>> (WIDE_ID_BITS - ID_BITS);
        }
        return storedId;
    }

    private static long computeHashBase(ElementId vertex, String key) {
        byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
        return vertex.getHash() + Slots.hash(keyBytes, 0, keyBytes.length);
    }

    /** Returns whether {@code value} has a derived id, also one that was stored when its index changed. */
    public static boolean hasDerivedId(ElementId vertex, String key, PropertyValue value) {
        return value.id() == null
                || (getId(vertex, key, 0, value) instanceof Long id
                        && isDerivedId(id, ID_BITS, computeHashBase(vertex, key)));
    }

    /** Tries all values of the hash's lowest bits, which an {@code id} of {@code bitCount} bits lacks. */
    private static boolean isDerivedId(long id, int bitCount, long hashBase) {
        int missingBitCount = Long.SIZE - bitCount;
        return LongStream.range(0, 1L << missingBitCount)
                .map(lowBits -> id << missingBitCount | lowBits)
                .map(hash -> Slots.invertHash(hash) - hashBase)
                .anyMatch(index -> index >= 0 && index < INDEX_LIMIT);
    }
}
