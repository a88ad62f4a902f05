package io.stratagraph.runtime;

import java.util.concurrent.CompletableFuture;

/**
 * A file with positional I/O. Reads and writes are synchronous and go through the page cache; they may also be made
 * inside {@link EventLoop#runInBackground}. Futures complete on the loop.
 *
 * <p>A crash keeps any subset of the 512-byte sectors written since the last completed {@link #sync}.
 */
public interface DiskFile extends AutoCloseable {
    /** Returns the size in bytes, preallocated space included. */
    long getSize();

    /** Reads up to {@code length} bytes and returns their count, which is lower only at the end of the file. */
    int read(long position, byte[] target, int offset, int length);

    /** Writes all {@code length} bytes, extending the file if necessary. The caller may reuse {@code source} at once. */
    void write(long position, byte[] source, int offset, int length);

    /**
     * Durably extends the file with zeros to {@code size} bytes, so that a later {@link #sync} writes no metadata. The
     * new range must not be written until the future completes.
     */
    CompletableFuture<Void> preallocate(long size);

    /** Discards the bytes from {@code size} on. Durable after the next {@link #sync}. */
    void truncate(long size);

    /** Completes when every write made before this call is durable. Syncs of one file complete in call order. */
    CompletableFuture<Void> sync();

    /**
     * Like {@link #write} and then {@link #sync}, but the write too may happen on another thread. Until the future
     * completes, the caller must neither change {@code source} nor read the range.
     */
    default CompletableFuture<Void> writeAndSync(long position, byte[] source, int length) {
        write(position, source, 0, length);
        return sync();
    }

    /** Releases the handle after syncs in progress have finished. Does not sync. */
    @Override
    void close();
}
