package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** One partition's part of a loop's {@link ReadCache}. It maps the key of a group to its newest value; see {@link GroupKind}. */
final class GroupCache {
    private final ReadCache cache;
    private final CacheRing mainRing;
    private final KeyLayout layout;
    private final int firstNamespace;
    private final ByteWriter headWriter = new ByteWriter();

    /** Until edges are read, as during a bulk load, writing one needs no look-up. */
    private boolean mayHaveLists;

    /** {@code instanceId} is never reused on a loop, so the entries of a closed replica are unreachable. */
    GroupCache(ReadCache cache, KeyLayout layout, int instanceId) {
        this.cache = cache;
        this.mainRing = cache.getMainRing();
        this.layout = layout;
        this.firstNamespace = instanceId * KeySpace.COUNT;
    }

    @Nullable
    Slice get(GroupKind kind, Slice key) {
        return cache.get(getNamespace(key), getHash(kind, key), getOwner(key));
    }

    /** See {@link ReadCache#getAndRecordUse}. */
    @Nullable
    Slice getAndRecordUse(GroupKind kind, Slice key) {
        return cache.getAndRecordUse(getNamespace(key), getHash(kind, key), getOwner(key));
    }

    /** See {@link CacheRing#probe}; each of {@code headers} is a {@link KeyLayout#getHeader}. */
    void probe(long[] headers, int count, long[] addresses) {
        for (int index = 0; index < count; index++) {
            addresses[index] = CacheRing.mixHash(getNamespace(headers[index]), headers[index]);
        }
        mainRing.probe(addresses, count);
    }

    /** See {@link CacheRing#isEntryAt}. */
    boolean isEntryAt(long address, long header, byte[] owner, int ownerOffset, int ownerLength) {
        return mainRing.isEntryAt(address, getNamespace(header), owner, ownerOffset, ownerLength);
    }

    Slice getValueAt(long address) {
        return mainRing.getValueAt(address);
    }

    /** Adds a group that was read from the state store, unless it is cached. */
    void offer(GroupKind kind, Slice key, Slice value) {
        mayHaveLists |= kind.hasLists();
        cache.offer(getNamespace(key), getHash(kind, key), getOwner(key), value);
    }

    /** See {@link CacheRing#hasFreeSlot}. */
    boolean hasFreeSlot(GroupKind kind, Slice key) {
        return mainRing.hasFreeSlot(getNamespace(key), getHash(kind, key));
    }

    /** Keeps a row or claim current if it is cached. Writes never add a group, so a bulk load evicts nothing. */
    void updateValue(byte[] key, byte[] cachedForm) {
        replace(GroupKind.VALUE, Slice.of(key), Slice.of(cachedForm));
    }

    /** Applies the change of {@code edgeKey} to the head or list {@code key}, and returns whether that changed a cached value. */
    boolean updateLists(GroupKind kind, Slice key, byte[] edgeKey, int groupLength, byte @Nullable [] value) {
        Slice head = mayHaveLists ? get(kind, key) : null;
        headWriter.truncate(0);
        if (head == null || !AdjacencyHead.applyChange(headWriter, kind, head, edgeKey, groupLength, value)) {
            return false;
        }
        Slice updated = Slice.of(headWriter);
        replace(kind, key, value == null && AdjacencyHead.isDepleted(kind, updated) ? null : updated);
        return true;
    }

    private void replace(GroupKind kind, Slice key, @Nullable Slice value) {
        cache.replace(getNamespace(key), getHash(kind, key), getOwner(key), value);
    }

    private long getHash(GroupKind kind, Slice key) {
        long hash = layout.getHeader(key.array());
        for (int index = layout.getOwnerOffset(); kind == GroupKind.LIST && index < key.length(); index++) {
            hash = hash * 257 + key.array()[index];
        }
        return hash;
    }

    private int getNamespace(Slice key) {
        return firstNamespace + layout.getSpaceOrdinal(key.array());
    }

    private int getNamespace(long header) {
        return firstNamespace + (int) (header >>> Integer.SIZE);
    }

    private Slice getOwner(Slice key) {
        return key.skip(layout.getOwnerOffset());
    }
}
