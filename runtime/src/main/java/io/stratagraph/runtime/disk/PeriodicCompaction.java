package io.stratagraph.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts a whole database at least once per period, on a thread of its own, so that no table file keeps a deleted value. RocksDB's
 * own periodic compaction moves a tombstone down by only one level per period.
 *
 * <p>The modification time of an empty file says when the last complete compaction began, so restarts do not postpone the next.
 */
final class PeriodicCompaction {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicCompaction.class);
    private static final String MARKER_FILE_NAME = "last-full-compaction";
    private static final int CHECKS_PER_PERIOD = 100;

    private final RocksDB database;
    private final Path directory;
    private final CompactRangeOptions options = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setMaxSubcompactions(1)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
    private final CountDownLatch stopped = new CountDownLatch(1);
    private final CompletableFuture<Void> finished;

    PeriodicCompaction(RocksDB database, Path directory, Duration period, DiskContext context) {
        this.database = database;
        this.directory = directory;
        this.finished = CompletableFuture.runAsync(
                () -> {
                    try {
                        compactPeriodically(period);
                    } catch (IOException | RocksDBException | InterruptedException e) {
                        if (stopped.getCount() > 0) {
                            throw context.reportError("compact", directory, e);
                        }
                    }
                },
                Thread.ofPlatform().name("full-compaction").daemon()::start);
    }

    /** Cancels a running compaction, and returns when the database is no longer used. */
    void stop() {
        stopped.countDown();
        options.setCanceled(true);
        finished.exceptionally(_ -> null).join();
        options.close();
    }

    private void compactPeriodically(Duration period) throws IOException, RocksDBException, InterruptedException {
        Path marker = directory.resolve(MARKER_FILE_NAME);
        if (Files.notExists(marker)) {
            Files.createFile(marker);
        }
        // Nodes that were created together must not compact together.
        long intervalMillis =
                (long) (period.toMillis() * ThreadLocalRandom.current().nextDouble(0.75, 0.99));
        while (!stopped.await(period.toMillis() / CHECKS_PER_PERIOD, TimeUnit.MILLISECONDS)) {
            long startMillis = System.currentTimeMillis();
            if (Math.abs(startMillis - Files.getLastModifiedTime(marker).toMillis()) >= intervalMillis) {
                database.compactRange(database.getDefaultColumnFamily(), null, null, options);
                Files.setLastModifiedTime(marker, FileTime.fromMillis(startMillis));
                LOG.info(
                        "Compacted all of store={} in durationMillis={}",
                        directory,
                        System.currentTimeMillis() - startMillis);
            }
        }
    }
}
