package io.stratagraph.storage.graph;

import io.stratagraph.protocol.storage.ReadBatchDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The groups that the keys of one batch of reads refer to. They are looked up together, so that the memory latencies of
 * their cache entries overlap, and by their bytes in the request. Valid until the next batch or commit.
 */
final class ProbedGroups {
    private final ReadBatchDecoder<KeyReader> batch;
    private final VersionedStore store;
    private final GroupCache cache;
    private final KeyLayout layout;

    /** Per key, its {@link KeyLayout#getHeader}. */
    private long[] headers = new long[0];

    /** Per key, the result of {@link GroupCache#probe}. */
    private long[] addresses = new long[0];

    ProbedGroups(ReadBatchDecoder<KeyReader> batch, VersionedStore store, GroupCache cache, KeyLayout layout) {
        this.batch = batch;
        this.store = store;
        this.cache = cache;
        this.layout = layout;
    }

    /** Looks up the keys of the batch that was decoded last. */
    void probeBatch() {
        int keyCount = batch.getFirstKey(batch.getReadCount());
        if (keyCount > headers.length) {
            headers = new long[2 * keyCount];
            addresses = new long[2 * keyCount];
        }
        for (int read = 0, key = 0; read < batch.getReadCount(); read++) {
            int spaceOrdinal = batch.getCompiledTemplate(read).space.ordinal();
            for (int endKey = batch.getFirstKey(read + 1); key < endKey; key++) {
                headers[key] = KeyLayout.getHeader(spaceOrdinal, batch.getKeyHash(key));
            }
        }
        cache.probe(headers, keyCount, addresses);
    }

    boolean isProbablyCached(int key) {
        return addresses[key] != ReadCache.ABSENT;
    }

    boolean mayHaveChangeAfter(int key, long timestamp) {
        return store.mayHaveChangeAfter(headers[key], timestamp);
    }

    long getHeader(int key) {
        return headers[key];
    }

    /** Returns a row whose label and fields with the encoded {@code usedKeys} (null: all) are those at {@code timestamp}. */
    Slice getRow(int key, byte @Nullable [][] usedKeys, long timestamp) {
        Slice row = getNewestGroup(key);
        return !mayHaveChangeAfter(key, timestamp)
                        || store.getHistoryFilter().isRowUnchanged(headers[key], row, usedKeys, timestamp)
                ? row
                : getValue(key, timestamp);
    }

    /** Like {@link VersionedStore#getNewestGroup}. */
    Slice getNewestGroup(int key) {
        if (cache.isEntryAt(
                addresses[key], headers[key], batch.getBytes(), batch.getKeyOffset(key), batch.getKeyLength(key))) {
            store.countLookup();
            return cache.getValueAt(addresses[key]);
        }
        return store.getNewestGroup(Slice.of(createGroupKey(key)));
    }

    /** Like {@link VersionedStore#getValue}. */
    Slice getValue(int key, long timestamp) {
        return mayHaveChangeAfter(key, timestamp)
                ? store.getValue(Slice.of(createGroupKey(key)), timestamp)
                : getNewestGroup(key);
    }

    /** Returns the encoded id or claim key. */
    Slice getOwner(int key) {
        return new Slice(batch.getBytes(), batch.getKeyOffset(key), batch.getKeyLength(key));
    }

    byte[] createGroupKey(int key) {
        return layout.getGroupKey(headers[key], getOwner(key));
    }
}
