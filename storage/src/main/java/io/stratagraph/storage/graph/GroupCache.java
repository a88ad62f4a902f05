package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import org.jspecify.annotations.Nullable;

/**
 * One partition's part of the node's {@link ReadCache}. It maps the group key of a vertex row or a claim to its value,
 * and the group key of one direction of a vertex's edges to an {@link AdjacencyHead}. An empty value means absent.
 */
final class GroupCache {
    private final ReadCache cache;
    private final KeyLayout layout;
    private final int firstNamespace;
    private final ByteWriter headWriter = new ByteWriter();

    /** {@code instanceId} is never reused on a node, so the entries of a closed replica are unreachable. */
    GroupCache(ReadCache cache, KeyLayout layout, int instanceId) {
        this.cache = cache;
        this.layout = layout;
        this.firstNamespace = instanceId * KeySpace.COUNT;
    }

    @Nullable
    Slice get(Slice groupKey) {
        return cache.get(getNamespace(groupKey), layout.getHeader(groupKey.array()), getOwner(groupKey));
    }

    boolean contains(Slice groupKey) {
        return cache.contains(getNamespace(groupKey), layout.getHeader(groupKey.array()), getOwner(groupKey));
    }

    /** See {@link ReadCache#probe}; each of {@code headers} is a {@link KeyLayout#getHeader}. */
    void probe(long[] headers, int count, long[] addresses) {
        for (int index = 0; index < count; index++) {
            addresses[index] = ReadCache.mixHash(getNamespace(headers[index]), headers[index]);
        }
        cache.probe(addresses, count);
    }

    /** See {@link ReadCache#isEntryAt}. */
    boolean isEntryAt(long address, long header, byte[] owner, int ownerOffset, int ownerLength) {
        return cache.isEntryAt(address, getNamespace(header), owner, ownerOffset, ownerLength);
    }

    Slice getValueAt(long address) {
        return cache.getValueAt(address);
    }

    void put(Slice groupKey, Slice value) {
        cache.put(getNamespace(groupKey), layout.getHeader(groupKey.array()), getOwner(groupKey), value);
    }

    /** Keeps the group of {@code key} current if it is cached. Writes never add a group, so a bulk load evicts nothing. Returns whether a cached head changed. */
    boolean update(byte[] key, byte @Nullable [] value) {
        int space = layout.getSpaceOrdinal(key);
        if (layout.isEdgeKey(key)) {
            Slice groupKey = new Slice(key, 0, layout.getGroupLength(key));
            Slice head = get(groupKey);
            if (head != null) {
                Slice updated = applyChange(head, groupKey.length(), key, value);
                if (Slice.compare(head, updated) == 0) {
                    return false;
                }
                if (value == null && AdjacencyHead.isDepleted(updated)) {
                    cache.remove(getNamespace(groupKey), layout.getHeader(key), getOwner(groupKey));
                } else {
                    put(groupKey, updated);
                }
                return true;
            }
        } else if ((space == KeySpace.VERTEX.ordinal() || space == KeySpace.CLAIM.ordinal())
                && contains(Slice.of(key))) {
            put(Slice.of(key), value == null ? Slice.EMPTY : Slice.of(value));
        }
        return false;
    }

    /** Returns {@code group} after {@code key} was set to {@code value}. The result is valid until the next call. */
    Slice applyChange(Slice group, int groupLength, byte[] key, byte @Nullable [] value) {
        if (!layout.isEdgeKey(key)) {
            return value == null ? Slice.EMPTY : Slice.of(value);
        }
        headWriter.truncate(0);
        AdjacencyHead.applyChange(headWriter, group, key, groupLength, value);
        return Slice.of(headWriter);
    }

    /** Reads the cached form of a group from {@code disk} with one look-up or one scan. Thread-safe. */
    byte[] load(KeyValueReader disk, byte[] groupKey) {
        if (!layout.isEdgeKey(groupKey)) {
            byte[] value = disk.get(groupKey);
            return value == null ? Slice.EMPTY.array() : value;
        }
        try (KeyValueIterator iterator = disk.scan(groupKey, KeyPrefixes.getPrefixEnd(groupKey))) {
            AdjacencyHeadLoader loader = new AdjacencyHeadLoader(iterator);
            return loader.loadGroup(groupKey);
        }
    }

    private int getNamespace(Slice groupKey) {
        return firstNamespace + layout.getSpaceOrdinal(groupKey.array());
    }

    private int getNamespace(long header) {
        return firstNamespace + (int) (header >>> Integer.SIZE);
    }

    private Slice getOwner(Slice groupKey) {
        return new Slice(groupKey.array(), layout.getOwnerOffset(), groupKey.length() - layout.getOwnerOffset());
    }
}
