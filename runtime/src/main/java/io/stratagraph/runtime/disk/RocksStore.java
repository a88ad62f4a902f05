package io.stratagraph.runtime.disk;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueSnapshot;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link KeyValueStore} on one RocksDB database with its write-ahead log off. A batch never spans two write buffers,
 * and RocksDB installs flushed buffers in order, so a crash keeps a prefix of the batches.
 */
public final class RocksStore implements KeyValueStore {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);

    /** Direct I/O needs a multiple of the file system's block size. */
    private static final int PROBE_BYTES = 64 << 10;

    /** For direct I/O into a heap buffer, JDK 25 leaks a temporary one. All probes share this, since its content is never used. */
    private static final ByteBuffer PROBE_BUFFER =
            ByteBuffer.allocateDirect(2 * PROBE_BYTES).alignedSlice(PROBE_BYTES);

    private static final long OVERLOAD_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Path directory;
    private final DiskContext context;
    private final Options options;
    private final AbstractEventListener errorListener;
    private final WriteOptions writeOptions;
    private final RocksDB database;
    private final RocksReader reader;
    private final RocksReader memoryReader;
    private final PeriodicCompaction compaction;
    private volatile long nextOverloadCheckNanos = System.nanoTime();
    private volatile boolean isOverloaded;

    public RocksStore(Path directory, int prefixLength, RocksEnvironment environment, DiskContext context) {
        this.directory = directory;
        this.context = context;
        this.options = environment.createOptions(prefixLength);
        // After a full disk in a compaction, RocksDB stops compacting but lets writes and flushes succeed.
        this.errorListener = new AbstractEventListener(AbstractEventListener.EnabledEventCallback.ON_BACKGROUND_ERROR) {
            @Override
            public void onBackgroundError(BackgroundErrorReason reason, Status status) {
                UncheckedIOException _ = context.reportError(
                        reason == BackgroundErrorReason.COMPACTION ? "compact" : "write",
                        directory,
                        new RocksDBException(status));
            }
        };
        options.setListeners(List.of(errorListener));

        // memtable_insert_hint_per_batch must stay off: it can link a point key into the list of range tombstones.
        this.writeOptions = new WriteOptions().setDisableWAL(true);
        // The options share the ownership of the file manager.
        try (SstFileManager fileManager = RocksEnvironment.createFileManager()) {
            this.database = RocksDB.open(options.setSstFileManager(fileManager), directory.toString());
            DurableFiles.syncPath(directory.resolve(".."));
        } catch (RocksDBException | IOException e) {
            throw context.reportError("open", directory, e);
        }
        this.reader = new RocksReader(
                database, prefixLength, null, ReadTier.READ_ALL_TIER, e -> context.reportError("read", directory, e));
        this.memoryReader = reader.createMemoryReader();
        this.compaction = new PeriodicCompaction(database, directory, environment.getErasurePeriod(), context);
    }

    private RocksStore(RocksStore original, DiskContext context) {
        this.directory = original.directory;
        this.context = context;
        this.options = original.options;
        this.errorListener = original.errorListener;
        this.writeOptions = original.writeOptions;
        this.database = original.database;
        this.reader = original.reader;
        this.memoryReader = original.memoryReader;
        this.compaction = original.compaction;
    }

    /** Returns a handle of the same database whose futures complete on the loop of {@code newContext}. */
    KeyValueStore withContext(DiskContext newContext) {
        return new RocksStore(this, newContext);
    }

    @Override
    public void write(WriteBatch batch) {
        if (batch.isEmpty()) {
            return;
        }
        try (org.rocksdb.WriteBatch nativeBatch = new org.rocksdb.WriteBatch(batch.toByteArray())) {
            database.write(writeOptions, nativeBatch);
        } catch (RocksDBException e) {
            throw context.reportError("write", directory, e);
        }
    }

    @Override
    public CompletableFuture<Void> flush() {
        return context.runBlocking(() -> {
            try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
                database.flush(flushOptions);
                return null;
            } catch (RocksDBException e) {
                throw context.reportError("flush", directory, e);
            }
        });
    }

    @Override
    public KeyValueSnapshot createSnapshot() {
        return reader.createSnapshot();
    }

    @Override
    public <T> CompletableFuture<T> readAsync(Callable<T> read) {
        return context.runBlocking(read);
    }

    @Override
    public CompletableFuture<Void> probeDisk() {
        return context.runBlocking(() -> {
            try (FileChannel file =
                    FileChannel.open(directory.resolve("CURRENT"), StandardOpenOption.READ, getDirectOption())) {
                file.read(getProbeBuffer(), 0);
            } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
                LOG.debug("Cannot probe directory={} with direct I/O: {}", directory, e.getMessage());
            }
            return null;
        });
    }

    static ByteBuffer getProbeBuffer() {
        return PROBE_BUFFER.slice(0, PROBE_BYTES);
    }

    /** The compiler warns of any direct reference to the module {@code jdk.unsupported}, which a runtime may also lack. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    @Override
    public <T> @Nullable T tryReadFromMemory(Function<KeyValueReader, T> read) {
        try {
            return read.apply(memoryReader);
        } catch (RocksReader.NotInMemoryException e) {
            return null;
        }
    }

    /** Reports overload before RocksDB would stall writes, because a stalled write blocks its thread. */
    @Override
    public boolean isOverloaded() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextOverloadCheckNanos >= 0) {
            nextOverloadCheckNanos = nowNanos + OVERLOAD_CHECK_INTERVAL_NANOS;
            isOverloaded = getProperty("num-immutable-mem-table") >= RocksEnvironment.MAX_WRITE_BUFFER_COUNT - 3
                    || getProperty("num-files-at-level0") >= RocksEnvironment.LEVEL0_SLOWDOWN_FILE_COUNT - 8
                    || getProperty("actual-delayed-write-rate") > 0;
        }
        return isOverloaded;
    }

    @Override
    public long estimateByteCount(byte[] fromKey, byte[] toKey) {
        try (org.rocksdb.Slice from = new org.rocksdb.Slice(fromKey);
                org.rocksdb.Slice to = new org.rocksdb.Slice(toKey)) {
            return database.getApproximateSizes(
                            List.of(new org.rocksdb.Range(from, to)),
                            org.rocksdb.SizeApproximationFlag.INCLUDE_FILES,
                            org.rocksdb.SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
        }
    }

    /** Returns the value of the numeric property {@code rocksdb.NAME}. */
    public long getProperty(String name) {
        try {
            return Long.parseLong(database.getProperty("rocksdb." + name));
        } catch (RocksDBException e) {
            throw new IllegalArgumentException("Unknown RocksDB property name=" + name, e);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return reader.get(key);
    }

    @Override
    public Iterator<byte @Nullable []> getAll(List<byte[]> keys) {
        return reader.getAll(keys);
    }

    @Override
    public KeyValueIterator scanPrefixes() {
        return reader.scanPrefixes();
    }

    @Override
    public KeyValueIterator scan(byte[] fromKey, byte[] toKey) {
        return reader.scan(fromKey, toKey);
    }

    @Override
    public KeyValueIterator scanReverse(byte[] fromKey, byte[] toKey) {
        return reader.scanReverse(fromKey, toKey);
    }

    /** Does nothing, since background work may still be reading; see {@link #release}. */
    @Override
    public void close() {}

    /** Frees the database. No thread may use the store, its snapshots or its iterators during or after this call. */
    public void release() {
        compaction.stop();
        reader.close();
        memoryReader.close();
        database.close();
        writeOptions.close();
        options.close();
        errorListener.close();
    }
}
