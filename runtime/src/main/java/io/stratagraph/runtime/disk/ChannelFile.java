package io.stratagraph.runtime.disk;

import io.stratagraph.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * An open file. Its blocking operations run one at a time in call order, and after one fails, all later ones fail too:
 * a sync that succeeds after a failed one proves nothing about the earlier writes.
 */
final class ChannelFile implements DiskFile {
    /** The JDK copies heap arrays through a per-thread direct buffer as large as the largest transfer. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    /** Small writes keep page cache folios small, so that a later sync of a few bytes touches little memory. */
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(16 << 10).asReadOnlyBuffer();

    /** Preallocation syncs at this interval, so that it never queues much data ahead of another file's sync; see journal/decisions/disk-stalls.md. */
    private static final long PREALLOCATION_SYNC_BYTES = 256 << 10;

    private final FileDisk disk;
    private final Path path;
    private final FileChannel channel;
    private CompletableFuture<Void> lastOperation = CompletableFuture.completedFuture(null);
    private boolean isDirectoryEntrySynced;

    ChannelFile(FileDisk disk, Path path, FileChannel channel) {
        this.disk = disk;
        this.path = path;
        this.channel = channel;
    }

    @Override
    public long getSize() {
        return disk.run("read", path, channel::size);
    }

    @Override
    public int read(long position, byte[] target, int offset, int length) {
        return disk.run("read", path, () -> {
            int total = 0;
            while (total < length) {
                int count = channel.read(sliceArray(target, offset + total, length - total), position + total);
                if (count < 0) {
                    break;
                }
                total += count;
            }
            return total;
        });
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) {
        disk.run("write", path, () -> writeFully(position, source, offset, length));
    }

    /** A write can block on a page that is being written back or has to be allocated, so it leaves the loop. */
    @Override
    public CompletableFuture<Void> writeAndSync(long position, byte[] source, int length) {
        return enqueueOperation("write", () -> {
            writeFully(position, source, 0, length);
            forceContent();
        });
    }

    @Override
    public CompletableFuture<Void> preallocate(long size) {
        return enqueueOperation("preallocate", () -> {
            long syncedSize = channel.size();
            for (long position = syncedSize; position < size; ) {
                position += channel.write(ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), size - position)), position);
                if (position - syncedSize >= PREALLOCATION_SYNC_BYTES) {
                    channel.force(false);
                    syncedSize = position;
                }
            }
            forceContent();
        });
    }

    @Override
    public void truncate(long size) {
        disk.run("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public CompletableFuture<Void> sync() {
        return enqueueOperation("sync", this::forceContent);
    }

    @Override
    public void close() {
        lastOperation.whenComplete((ignored, error) -> disk.runBlocking("close", path, channel::close));
    }

    private int writeFully(long position, byte[] source, int offset, int length) throws IOException {
        int total = 0;
        while (total < length) {
            total += channel.write(sliceArray(source, offset + total, length - total), position + total);
        }
        return total;
    }

    private void forceContent() throws IOException {
        channel.force(false);
        if (!isDirectoryEntrySynced) {
            disk.syncEntries();
            isDirectoryEntrySynced = true;
        }
    }

    private CompletableFuture<Void> enqueueOperation(String operation, FileDisk.IoAction action) {
        lastOperation = lastOperation.thenCompose(ignored -> disk.runBlocking(operation, path, action));
        return lastOperation.copy();
    }

    private static ByteBuffer sliceArray(byte[] array, int offset, int length) {
        return ByteBuffer.wrap(array, offset, Math.min(length, MAX_TRANSFER_BYTES));
    }
}
