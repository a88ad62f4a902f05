package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Counts the look-ups and iterator steps of a store, so that tests can assert a cost without a clock. */
final class CountingStore implements KeyValueStore {
    private final KeyValueStore store;
    private long accessCount;
    private int concurrentReadCount;
    int maxConcurrentReadCount;
    long startedReadCount;
    long loopAccessCount;

    /** Set while code runs that a node runs on another thread than its loop. */
    boolean isOffLoop;

    /** Whether {@link #tryReadFromMemory} may succeed. Its accesses are not counted. */
    boolean readsFromMemory;

    CountingStore(KeyValueStore store) {
        this.store = store;
    }

    long countAccesses(Runnable action) {
        long before = accessCount;
        action.run();
        return accessCount - before;
    }

    @Override
    public byte[] get(byte[] key) {
        countAccess();
        return store.get(key);
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        return countSteps(store.scan(fromKey, toKey));
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        return countSteps(store.scanReverse(fromKey, toKey));
    }

    @Override
    public <T> T tryReadFromMemory(Function<KeyValueReader, T> read) {
        return readsFromMemory ? store.tryReadFromMemory(read) : null;
    }

    @Override
    public void write(WriteBatch batch) {
        store.write(batch);
    }

    @Override
    public CompletableFuture<Void> flush() {
        return store.flush();
    }

    @Override
    public KeyValueSnapshot createSnapshot() {
        KeyValueSnapshot snapshot = store.createSnapshot();
        return new KeyValueSnapshot() {
            @Override
            public byte[] get(byte[] key) {
                countAccess();
                return snapshot.get(key);
            }

            @Override
            public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
                return countSteps(snapshot.scan(fromKey, toKey));
            }

            @Override
            public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
                return countSteps(snapshot.scanReverse(fromKey, toKey));
            }

            @Override
            public void close() {
                snapshot.close();
            }
        };
    }

    @Override
    public <T> CompletableFuture<T> readAsync(Callable<T> read) {
        startedReadCount++;
        maxConcurrentReadCount = Math.max(maxConcurrentReadCount, ++concurrentReadCount);
        return store.readAsync(() -> {
                    isOffLoop = true;
                    try {
                        return read.call();
                    } finally {
                        isOffLoop = false;
                    }
                })
                .whenComplete((_, _) -> concurrentReadCount--);
    }

    private void countAccess() {
        accessCount++;
        loopAccessCount += isOffLoop ? 0 : 1;
    }

    @Override
    public boolean isOverloaded() {
        return store.isOverloaded();
    }

    @Override
    public void close() {
        store.close();
    }

    private KeyValueIterator countSteps(KeyValueIterator iterator) {
        return new KeyValueIterator() {
            @Override
            public boolean next() {
                countAccess();
                return iterator.next();
            }

            @Override
            public void seek(byte[] key) {
                iterator.seek(key);
            }

            @Override
            public byte[] getKey() {
                return iterator.getKey();
            }

            @Override
            public byte[] getValue() {
                return iterator.getValue();
            }

            @Override
            public void close() {
                iterator.close();
            }
        };
    }
}
