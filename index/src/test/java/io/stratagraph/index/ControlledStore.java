package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A read-only store that fails every read outside {@link #readAsync}, which it runs within the call. */
final class ControlledStore implements KeyValueStore {
    private final KeyValueStore store;
    private Runnable concurrentWork = () -> {};
    private boolean isReadingAsync;

    ControlledStore(KeyValueStore store) {
        this.store = store;
    }

    /** Runs {@code work} before and after each later read, as the loop would meanwhile. */
    void runAroundReads(Runnable work) {
        concurrentWork = work;
    }

    @Override
    public <T> CompletableFuture<T> readAsync(Callable<T> read) {
        concurrentWork.run();
        isReadingAsync = true;
        try {
            return CompletableFuture.completedFuture(read.call());
        } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
        } finally {
            isReadingAsync = false;
            concurrentWork.run();
        }
    }

    @Override
    public byte[] get(byte[] key) {
        return getStoreOffLoop().get(key);
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        return getStoreOffLoop().scan(fromKey, toKey);
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        return getStoreOffLoop().scanReverse(fromKey, toKey);
    }

    @Override
    public void write(WriteBatch batch) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> flush() {
        throw new UnsupportedOperationException();
    }

    @Override
    public KeyValueSnapshot createSnapshot() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOverloaded() {
        return false;
    }

    @Override
    public void close() {}

    private KeyValueStore getStoreOffLoop() {
        assertThat(isReadingAsync).as("the store is read off the loop").isTrue();
        return store;
    }
}
