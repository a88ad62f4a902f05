package io.stratagraph.runtime.disk;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/**
 * The RocksDB options of a process, derived from one memory budget. All stores share one block cache, and their write
 * buffers, at most half of the budget, are charged to it. Memory is allocated only as data arrives.
 */
public final class RocksEnvironment implements AutoCloseable {
    static final int MAX_WRITE_BUFFER_COUNT = 6;
    static final int LEVEL0_SLOWDOWN_FILE_COUNT = 40;

    private static final long MEBIBYTE = 1 << 20;
    private static final int LEVEL_SIZE_MULTIPLIER = 8;
    private static final int LEVEL0_FILE_COUNT = 8;
    /** Prefix filters let a scan skip files, so more can accumulate; see journal/rocksdb-tuning.md. */
    private static final int LEVEL0_FILTERED_FILE_COUNT = 12;

    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final long BLOCK_BYTES = 8 << 10;
    private static final double MEMTABLE_BLOOM_RATIO = 0.02;

    private final long memoryBytes;
    private final Cache blockCache;
    private final WriteBufferManager writeBufferManager;
    private final BloomFilter bloomFilter;
    private final CompressionOptions compression;

    public RocksEnvironment(long memoryBytes) {
        RocksDB.loadLibrary();
        this.memoryBytes = memoryBytes;
        this.blockCache = new LRUCache(memoryBytes);
        this.writeBufferManager = new WriteBufferManager(memoryBytes / 2, blockCache);
        this.bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
        this.compression = new CompressionOptions().setEnabled(true).setLevel(1);
    }

    /** With a {@code prefixLength}, Bloom filters hold only prefixes: whole keys would cost 3.6 bytes per edge. */
    Options createOptions(int prefixLength) {
        long writeBufferBytes = Math.clamp(memoryBytes / 8, 2 * MEBIBYTE, 128 * MEBIBYTE);
        Options options = new Options()
                .setCreateIfMissing(true)
                .setAvoidFlushDuringShutdown(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setBlockSize(BLOCK_BYTES)
                        .setFilterPolicy(bloomFilter)
                        .setWholeKeyFiltering(prefixLength == 0))
                .setWriteBufferManager(writeBufferManager)
                .setWriteBufferSize(writeBufferBytes)
                .setMaxWriteBufferNumber(MAX_WRITE_BUFFER_COUNT)
                .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO)
                .setMemtableWholeKeyFiltering(prefixLength == 0)
                .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setCompressionOptions(compression)
                .setMaxBytesForLevelBase(Math.max(4 * writeBufferBytes, 64 * MEBIBYTE))
                .setMaxBytesForLevelMultiplier(LEVEL_SIZE_MULTIPLIER)
                .setLevel0FileNumCompactionTrigger(prefixLength > 0 ? LEVEL0_FILTERED_FILE_COUNT : LEVEL0_FILE_COUNT)
                .setLevel0SlowdownWritesTrigger(LEVEL0_SLOWDOWN_FILE_COUNT)
                .setLevel0StopWritesTrigger(2 * LEVEL0_SLOWDOWN_FILE_COUNT)
                .setMaxBackgroundJobs(Math.clamp(memoryBytes / (256 * MEBIBYTE), 2, 4))
                .setMaxFileOpeningThreads(2)
                .setBytesPerSync(MEBIBYTE)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        return prefixLength > 0 ? options.useFixedLengthPrefixExtractor(prefixLength) : options;
    }

    @Override
    public void close() {
        compression.close();
        bloomFilter.close();
        writeBufferManager.close();
        blockCache.close();
    }
}
