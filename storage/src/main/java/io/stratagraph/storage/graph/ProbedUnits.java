package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The units that the keys of one batch of reads refer to. They are looked up together, so that the memory latencies of
 * their cache entries overlap, and by their bytes in the request. Keys are numbered in the order of {@link #addKey}.
 */
final class ProbedUnits {
    private final VersionedStore store;
    private final UnitCache cache;
    private final KeyLayout layout;
    private byte[] bytes = Slice.EMPTY.array();
    private int keyCount;
    private int[] keyOffsets;
    private int[] keyLengths;

    /** Per key, its {@link KeyLayout#getHeader}. */
    private long[] headers;

    /** Per key, the result of {@link UnitCache#probe}. */
    private long[] addresses;

    ProbedUnits(VersionedStore store, UnitCache cache, KeyLayout layout, int capacity) {
        this.store = store;
        this.cache = cache;
        this.layout = layout;
        keyOffsets = new int[capacity];
        keyLengths = new int[capacity];
        headers = new long[capacity];
        addresses = new long[capacity];
    }

    /** Starts another batch, whose encoded ids and claim keys are in {@code newBytes}. */
    void reset(byte[] newBytes) {
        bytes = newBytes;
        keyCount = 0;
    }

    /** {@code hash} is the hash code of the {@link ElementId} or {@link ClaimKey}. */
    void addKey(KeySpace space, int hash, int offset, int length) {
        if (keyCount == headers.length) {
            int capacity = 2 * keyCount + 1;
            keyOffsets = Arrays.copyOf(keyOffsets, capacity);
            keyLengths = Arrays.copyOf(keyLengths, capacity);
            headers = Arrays.copyOf(headers, capacity);
            addresses = new long[capacity];
        }
        keyOffsets[keyCount] = offset;
        keyLengths[keyCount] = length;
        headers[keyCount++] = KeyLayout.getHeader(space.ordinal(), hash);
    }

    /** Replaces the keys by {@code owners}, which are {@link ElementId}s or {@link ClaimKey}s. */
    void setKeys(KeySpace space, List<?> owners) {
        ByteWriter writer = new ByteWriter();
        keyCount = 0;
        for (Object owner : owners) {
            int offset = writer.getSize();
            if (owner instanceof ClaimKey claim) {
                ClaimKey.CODEC.encode(writer, claim);
            } else {
                ((ElementId) owner).writeTo(writer);
            }
            addKey(space, owner.hashCode(), offset, writer.getSize() - offset);
        }
        bytes = writer.getBuffer();
    }

    /** Looks up all keys. A key that moves in the cache afterwards is only found more slowly. */
    void probeKeys() {
        for (int key = 0; key < keyCount; key++) {
            addresses[key] = cache.computeHash(headers[key], bytes, keyOffsets[key], keyLengths[key]);
        }
        cache.probe(addresses, keyCount);
    }

    /** Returns the keys from {@code firstKey} to {@code endKey - 1}, not probed. */
    ProbedUnits copyKeys(int firstKey, int endKey) {
        ProbedUnits copy = new ProbedUnits(store, cache, layout, endKey - firstKey);
        ByteWriter writer = new ByteWriter();
        for (int key = firstKey; key < endKey; key++) {
            copy.keyOffsets[copy.keyCount] = writer.getSize();
            copy.keyLengths[copy.keyCount] = keyLengths[key];
            copy.headers[copy.keyCount++] = headers[key];
            getOwner(key).writeTo(writer);
        }
        copy.bytes = writer.getBuffer();
        return copy;
    }

    int getKeyCount() {
        return keyCount;
    }

    long getHeader(int key) {
        return headers[key];
    }

    boolean mayHaveChangeAfter(int key, long timestamp) {
        return store.mayHaveChangeAfter(headers[key], timestamp);
    }

    /** Like {@link VersionedStore#findUnit}, and adds a missing unit to {@code progress}. */
    @Nullable
    Slice findUnit(UnitKind kind, int key, ReadProgress progress) {
        Slice cached = cache.useValueAt(addresses[key], headers[key], bytes, keyOffsets[key], keyLengths[key]);
        if (cached != null) {
            store.countLookup();
            return cached;
        }
        return progress.findUnit(store, kind, createUnitKey(key));
    }

    /** Returns the encoded id or claim key. */
    Slice getOwner(int key) {
        return new Slice(bytes, keyOffsets[key], keyLengths[key]);
    }

    byte[] createUnitKey(int key) {
        return layout.getUnitKey(headers[key], getOwner(key));
    }
}
