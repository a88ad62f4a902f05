package io.stratagraph.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An ordered byte store without a write-ahead log.
 *
 * <p>Invariant: a crash keeps a prefix of the written batches, and that prefix includes every batch written before the
 * last completed {@link #flush} was called. Corruption or a full disk takes the node out of service and is reported to
 * the caller as an {@link java.io.UncheckedIOException}.
 */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
    /**
     * Applies {@code batch} atomically; it is visible on return. The caller may then clear and reuse the batch. Usable
     * on the loop and inside {@link EventLoop#runInBackground}.
     */
    void write(WriteBatch batch);

    /** Completes on the loop when every batch written before this call is durable. Writes a file: call it rarely. */
    CompletableFuture<Void> flush();

    KeyValueSnapshot createSnapshot();

    /**
     * Runs {@code read} at once on a thread of its own, so the caller must bound its concurrent calls. The future completes on
     * the loop.
     */
    <T> CompletableFuture<T> readAsync(Callable<T> read);

    /**
     * Runs {@code read} on the calling thread, with a reader that touches no file. Returns null if that reader lacks something, at
     * which it aborts {@code read} with an exception.
     */
    default <T> @Nullable T tryReadFromMemory(Function<KeyValueReader, T> read) {
        return null;
    }

    /** Reads from the store's device, past all caches. Completes on the loop when the device has responded, even with an error. */
    default CompletableFuture<Void> probeDisk() {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns about the disk space of the keys from {@code fromKey} up to {@code toKey}. May read files, so call it off the loop. */
    default long estimateByteCount(byte[] fromKey, byte[] toKey) {
        long byteCount = 0;
        try (KeyValueSnapshot snapshot = createSnapshot();
                KeyValueIterator entries = snapshot.scan(fromKey, toKey)) {
            while (entries.next()) {
                byteCount += entries.getKey().length + entries.getValue().length;
            }
        }
        return byteCount;
    }

    /** Returns true while flushes or compactions are so far behind that new bulk writes should be refused. */
    boolean isOverloaded();

    /** Ends the use of the store, without a flush. Its resources are released when the process closes. */
    @Override
    void close();
}
