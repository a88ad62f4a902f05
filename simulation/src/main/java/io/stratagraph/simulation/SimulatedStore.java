package io.stratagraph.simulation;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An in-memory {@link KeyValueStore} with one version per batch, of which a crash keeps a random prefix. */
final class SimulatedStore implements KeyValueStore {
    /** A flush writes a table and a manifest, so it takes several syncs. */
    private static final int SYNCS_PER_FLUSH = 8;

    /** A store on a disk this slow reports that its compactions are behind. */
    private static final long OVERLOAD_SYNC_NANOS = 100_000_000;

    private final SimulatedNode node;
    private final SimulatedLoop loop;
    private final VersionHistory<ImmutableTree> history;

    SimulatedStore(SimulatedNode node, SimulatedLoop loop, VersionHistory<ImmutableTree> history) {
        this.node = node;
        this.loop = loop;
        this.history = history;
    }

    @Override
    public void write(WriteBatch batch) {
        if (!loop.isStopped()) {
            node.checkDiskSpace();
            node.getCostMeter().pauseCounting();
            history.add(history.getCurrent().apply(batch));
            node.getCostMeter().resumeCounting();
        }
    }

    @Override
    public CompletableFuture<Void> flush() {
        long number = history.getCurrentNumber();
        CompletableFuture<Void> future = new CompletableFuture<>();
        loop.post(SYNCS_PER_FLUSH * node.drawSyncNanos(), () -> {
            history.markDurable(number);
            future.complete(null);
        });
        return future;
    }

    @Override
    public KeyValueSnapshot createSnapshot() {
        return history.getCurrent();
    }

    @Override
    public <T> CompletableFuture<T> readAsync(Callable<T> read) {
        return loop.runInBackground(read);
    }

    /** Every second version is in memory. */
    @Override
    public <T> @Nullable T tryReadFromMemory(Function<KeyValueReader, T> read) {
        return history.getCurrentNumber() % 2 == 0 ? read.apply(history.getCurrent()) : null;
    }

    @Override
    public boolean isOverloaded() {
        return node.drawSyncNanos() > OVERLOAD_SYNC_NANOS;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        loop.recordStoreRead();
        return history.getCurrent().get(key);
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        loop.recordStoreRead();
        return history.getCurrent().scan(fromKey, toKey);
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        loop.recordStoreRead();
        return history.getCurrent().scanReverse(fromKey, toKey);
    }

    @Override
    public void close() {}
}
