package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.cache.CacheTable;
import io.stratagraph.runtime.cache.ChunkedCache;
import io.stratagraph.runtime.cache.ReadCache;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import org.jspecify.annotations.Nullable;

/** One partition's part of a loop's {@link ReadCache}. It maps the key of a unit to its newest value; see {@link UnitKind}. */
final class UnitCache {
    private final ReadCache cache;
    private final CacheTable mainTable;
    private final KeyLayout layout;
    private final int firstNamespace;
    private final ByteWriter headWriter = new ByteWriter();

    /** Until edges are read, as during a bulk load, writing one needs no look-up. */
    private boolean mayHaveLists;

    /** Set while the replica serves no reads. A write then evicts a long list, which costs more to rewrite than all its other work. */
    private boolean isStandby;

    /** {@code instanceId} is never reused on a loop, so the entries of a closed replica are unreachable. */
    UnitCache(ReadCache cache, KeyLayout layout, int instanceId) {
        this.cache = cache;
        this.mainTable = cache.getMainTable();
        this.layout = layout;
        this.firstNamespace = ChunkedCache.CHUNK_NAMESPACE + 1 + instanceId * KeySpace.COUNT;
    }

    @Nullable
    Slice get(Slice key) {
        return cache.get(getNamespace(key), getOwner(key), true);
    }

    /** See {@link ReadCache#getAndRecordUse}. */
    @Nullable
    Slice getAndRecordUse(Slice key) {
        return cache.getAndRecordUse(getNamespace(key), getOwner(key));
    }

    /** Returns the input of {@link #probe} for the unit with a {@link KeyLayout#getHeader} and an encoded owner. */
    long computeHash(long header, byte[] owner, int ownerOffset, int ownerLength) {
        return CacheTable.computeHash(getNamespace(header), owner, ownerOffset, ownerLength);
    }

    /** Like the other overload, for the unit with {@code key}. */
    long computeHash(Slice key) {
        Slice owner = getOwner(key);
        return CacheTable.computeHash(getNamespace(key), owner.array(), owner.offset(), owner.length());
    }

    boolean mayHaveLists() {
        return mayHaveLists;
    }

    /** See {@link CacheTable#probe}. */
    void probe(long[] hashes, int count) {
        mainTable.probe(hashes, count);
    }

    /** Like {@link #getAndRecordUse} with the {@code address} from a probe, but may also return null for a cached key. */
    @Nullable
    Slice useValueAt(long address, long header, byte[] owner, int ownerOffset, int ownerLength) {
        return mainTable.useValueAt(address, getNamespace(header), owner, ownerOffset, ownerLength);
    }

    /** Adds a unit that was read from the state store, unless it is cached. */
    void offer(UnitKind kind, Slice key, Slice value) {
        mayHaveLists |= kind.hasLists();
        cache.offer(getNamespace(key), getOwner(key), value);
    }

    /** See {@link ReadCache#offerIfFree}. */
    boolean offerIfFree(UnitKind kind, Slice key, Slice value, CacheTable.Insertion insertion) {
        mayHaveLists |= kind.hasLists();
        return cache.offerIfFree(getNamespace(key), getOwner(key), value, insertion);
    }

    boolean ownsNamespace(int namespace) {
        return namespace >= firstNamespace && namespace < firstNamespace + KeySpace.COUNT;
    }

    boolean isStandby() {
        return isStandby;
    }

    void setStandby(boolean standby) {
        isStandby = standby;
    }

    /** Keeps a row or claim current if it is cached. Writes never add a unit, so a bulk load evicts nothing. */
    void updateValue(byte[] key, byte[] cachedForm) {
        replace(Slice.of(key), Slice.of(cachedForm));
    }

    /** Applies the change of {@code edgeKey} to the head or list {@code key}, and returns whether that changed a cached value. */
    boolean updateLists(UnitKind kind, Slice key, byte[] edgeKey, int unitLength, byte @Nullable [] value) {
        Slice head = mayHaveLists ? cache.get(getNamespace(key), getOwner(key), false) : null;
        if (head != null && isStandby && kind == UnitKind.LIST && head.length() > CacheTable.MAX_VALUE_BYTES) {
            replace(key, null);
            return true;
        }
        headWriter.truncate(0);
        if (head == null || !AdjacencyHead.applyChange(headWriter, kind, head, edgeKey, unitLength, value)) {
            return false;
        }
        Slice updated = Slice.of(headWriter);
        replace(key, value == null && AdjacencyHead.isDepleted(kind, updated) ? null : updated);
        return true;
    }

    private void replace(Slice key, @Nullable Slice value) {
        cache.replace(getNamespace(key), getOwner(key), value);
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
