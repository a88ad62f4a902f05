package io.stratagraph.runtime.disk;

import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBufferManager;

/**
 * The RocksDB options of a process, derived from one memory budget. All stores share one block cache, and their write
 * buffers, at most half of the budget, are charged to it, as are the indexes and filters of table files. Memory is allocated only as data arrives.
 */
public final class RocksEnvironment implements AutoCloseable {
    static final int MAX_WRITE_BUFFER_COUNT = 6;
    static final int LEVEL0_SLOWDOWN_FILE_COUNT = 40;

    private static final long MEBIBYTE = 1 << 20;
    private static final int LEVEL_SIZE_MULTIPLIER = 8;
    static final int LEVEL0_FILE_COUNT = 8;
    /** Prefix filters let a scan skip files, so more can accumulate; see journal/decisions/rocksdb-tuning.md. */
    private static final int LEVEL0_FILTERED_FILE_COUNT = 12;

    private static final int MAX_SUBCOMPACTION_COUNT = 4;
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final long BLOCK_BYTES = 4 << 10;
    private static final long METADATA_BLOCK_BYTES = 16 << 10;
    /** Nearly halves the memory of table indexes. More would slow the search for each file's filter partition. */
    private static final int INDEX_RESTART_INTERVAL = 4;

    private static final double MEMTABLE_BLOOM_RATIO = 0.02;

    private static final long AUTOMATIC_ENTRY_CHARGE = 0;
    private static final int AUTOMATIC_SHARD_BITS = -1;

    /**
     * A seek steps over each tombstone. A write buffer in which one seek passes this many is flushed, and a table file with a
     * run of this many is compacted.
     */
    private static final int MAX_TOMBSTONE_RUN = 16_384;

    private static final long DELETION_BYTES_PER_SECOND = 128 * MEBIBYTE;
    private static final long DELETION_CHUNK_BYTES = 4 * MEBIBYTE;

    /** While the obsolete table files exceed this share of a store's size, further ones are deleted at once. */
    private static final double MAX_OBSOLETE_RATIO = 0.5;

    private final long memoryBytes;
    private final Duration erasurePeriod;
    private final Cache blockCache;
    private final WriteBufferManager writeBufferManager;
    private final BloomFilter bloomFilter;
    private final TablePropertiesCollectorFactory tombstoneCollector;

    public RocksEnvironment(long memoryBytes, Duration erasurePeriod) {
        RocksDB.loadLibrary();
        this.memoryBytes = memoryBytes;
        this.erasurePeriod = erasurePeriod;
        // Its shards have at least 32 MiB, so they hold the unpartitioned filters of files from release 0.1.0.
        this.blockCache = new HyperClockCache(memoryBytes, AUTOMATIC_ENTRY_CHARGE, AUTOMATIC_SHARD_BITS, false);
        this.writeBufferManager = new WriteBufferManager(memoryBytes / 2, blockCache);
        this.bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
        this.tombstoneCollector = TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                MAX_TOMBSTONE_RUN, MAX_TOMBSTONE_RUN * 7L / 8, 0);
    }

    /** With a {@code prefixLength}, Bloom filters hold only prefixes: whole keys would cost 3.6 bytes per edge. */
    Options createOptions(int prefixLength) {
        long writeBufferBytes = Math.clamp(memoryBytes / 8, 2 * MEBIBYTE, 128 * MEBIBYTE);
        Options options = createBaseOptions()
                .setCreateIfMissing(true)
                .setAvoidFlushDuringShutdown(true)
                // Otherwise a loop that closes the last iterator of a version frees its write buffers and deletes its
                // files.
                .setAvoidUnnecessaryBlockingIO(true)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setBlockSize(BLOCK_BYTES)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
                        .setPartitionFilters(true)
                        .setMetadataBlockSize(METADATA_BLOCK_BYTES)
                        .setCacheIndexAndFilterBlocks(true)
                        .setCacheIndexAndFilterBlocksWithHighPriority(true)
                        .setPinTopLevelIndexAndFilter(true)
                        .setPinL0FilterAndIndexBlocksInCache(true)
                        .setFilterPolicy(bloomFilter)
                        .setWholeKeyFiltering(prefixLength == 0))
                .setWriteBufferManager(writeBufferManager)
                .setWriteBufferSize(writeBufferBytes)
                .setMaxWriteBufferNumber(MAX_WRITE_BUFFER_COUNT)
                .setMemtablePrefixBloomSizeRatio(MEMTABLE_BLOOM_RATIO)
                .setMemtableWholeKeyFiltering(prefixLength == 0)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxBytesForLevelBase(Math.max(4 * writeBufferBytes, 64 * MEBIBYTE))
                .setMaxBytesForLevelMultiplier(LEVEL_SIZE_MULTIPLIER)
                .setLevel0FileNumCompactionTrigger(prefixLength > 0 ? LEVEL0_FILTERED_FILE_COUNT : LEVEL0_FILE_COUNT)
                .setLevel0SlowdownWritesTrigger(LEVEL0_SLOWDOWN_FILE_COUNT)
                .setLevel0StopWritesTrigger(2 * LEVEL0_SLOWDOWN_FILE_COUNT)
                .setMaxBackgroundJobs(Math.clamp(memoryBytes / (256 * MEBIBYTE), 2, 4))
                .setMaxSubcompactions(computeSubcompactionCount())
                .setMaxFileOpeningThreads(2)
                .setBytesPerSync(MEBIBYTE)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
        return prefixLength > 0 ? options.useFixedLengthPrefixExtractor(prefixLength) : options;
    }

    /**
     * Returns a manager for one store, which deletes obsolete table files in chunks. A file system that discards freed blocks would otherwise
     * delay the log's syncs after each compaction; see journal/decisions/disk-stalls.md.
     */
    static SstFileManager createFileManager() throws RocksDBException {
        return new SstFileManager(
                Env.getDefault(), null, DELETION_BYTES_PER_SECOND, MAX_OBSOLETE_RATIO, DELETION_CHUNK_BYTES);
    }

    /** One thread needs minutes for the level-0 files of a bulk load, and each miss visits them all. Four cores have none to spare. */
    private static int computeSubcompactionCount() {
        return Math.clamp((Runtime.getRuntime().availableProcessors() - 2) / 2, 1, MAX_SUBCOMPACTION_COUNT);
    }

    Duration getErasurePeriod() {
        return erasurePeriod;
    }

    /** Returns the options that have no setter in the Java API, and those that limit runs of tombstones. */
    private Options createBaseOptions() {
        Properties properties = new Properties();
        properties.setProperty("memtable_op_scan_flush_trigger", String.valueOf(MAX_TOMBSTONE_RUN));
        // Without it, a write that is not concurrent searches from the top of the skip list for each of its sorted
        // keys.
        properties.setProperty("memtable_insert_with_hint_prefix_extractor", "rocksdb.CappedPrefix.1");
        // A manifest holds the first and last key of each file that it ever listed, so every change starts a new one.
        Properties manifestProperties = new Properties();
        manifestProperties.setProperty("max_manifest_file_size", "1");
        manifestProperties.setProperty("max_manifest_space_amp_pct", "0");
        try (DBOptions databaseOptions = DBOptions.getDBOptionsFromProps(manifestProperties);
                ColumnFamilyOptions familyOptions = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
            Options options = new Options(databaseOptions, familyOptions);
            options.setTablePropertiesCollectorFactory(List.of(tombstoneCollector));
            return options;
        }
    }

    @Override
    public void close() {
        tombstoneCollector.close();
        bloomFilter.close();
        writeBufferManager.close();
        blockCache.close();
    }
}
