package io.stratagraph.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the real RocksDB, whose write groups the simulated store does not model. */
class RocksStoreTest {
    private static final int ROUND_COUNT = 60;
    private static final int WRITER_COUNT = 8;
    private static final int BATCHES_PER_WRITER = 8;
    private static final byte[] VALUE = {1};

    /** Write groups form only by chance, and an insert hint is shared only in a nearly empty write buffer, hence the rounds. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void concurrentBatchesWithRangeDeletionAndPutChangeOnlyTheirOwnKeys(int prefixLength, @TempDir Path directory)
            throws Exception {
        try (RocksEnvironment environment = new RocksEnvironment(64 << 20, Duration.ofDays(1));
                ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
            RocksStore store =
                    new RocksStore(directory.resolve("store"), prefixLength, environment, new InlineContext());
            try {
                List<String> expectedKeys = new ArrayList<>();
                for (int round = 0; round < ROUND_COUNT; round++) {
                    expectedKeys.addAll(writeConcurrently(store, writers, (byte) (round + 2)));
                    assertThat(listKeys(store)).as("round=%d", round).isEqualTo(expectedKeys);
                    store.flush().join();
                }
                assertThat(listKeys(store)).isEqualTo(expectedKeys);
            } finally {
                store.release();
            }
        }
    }

    /** A damaged input file stands in for a full disk, which a test cannot mount. */
    @Test
    void failedCompactionTakesTheNodeOutOfServiceWithoutAFurtherWrite(@TempDir Path directory) throws Exception {
        byte[] incompressibleValue = new byte[4096];
        new SplittableRandom(1).nextBytes(incompressibleValue);
        CompletableFuture<String> failure = new CompletableFuture<>();
        try (RocksEnvironment environment = new RocksEnvironment(64 << 20, Duration.ofDays(1))) {
            RocksStore store = new RocksStore(directory, 0, environment, new InlineContext() {
                @Override
                public void failNode(String message, @Nullable Throwable cause) {
                    failure.complete(message);
                }
            });
            try {
                for (int fileCount = 0; fileCount < RocksEnvironment.LEVEL0_FILE_COUNT; fileCount++) {
                    for (byte key = 0; key < 100; key++) {
                        store.write(new WriteBatch().put(new byte[] {key}, incompressibleValue));
                    }
                    store.flush();
                    if (fileCount == 0) {
                        damageTableFile(directory);
                    }
                }

                assertThat(failure)
                        .succeedsWithin(Duration.ofSeconds(30))
                        .asString()
                        .contains("Cannot compact");
            } finally {
                store.release();
            }
        }
    }

    /** Each table file is larger than a chunk of its deletion. The hard link stands for a copy of the directory. */
    @Test
    @Timeout(60)
    void deletesObsoleteTableFilesAcrossARestartAndKeepsTheirHardLinksIntact(@TempDir Path root) throws Exception {
        byte[] incompressibleValue = new byte[5 << 20];
        new SplittableRandom(1).nextBytes(incompressibleValue);
        Path directory = root.resolve("store");
        Path link = root.resolve("link");
        try (RocksEnvironment environment = new RocksEnvironment(256 << 20, Duration.ofDays(1))) {
            RocksStore store = new RocksStore(directory, 0, environment, new InlineContext());
            try {
                for (int fileCount = 0; fileCount < RocksEnvironment.LEVEL0_FILE_COUNT; fileCount++) {
                    // Files of one key would move to the last level without a compaction.
                    store.write(new WriteBatch().put(VALUE, incompressibleValue).put(new byte[] {2}, VALUE));
                    store.flush().join();
                    if (fileCount == 0) {
                        Files.createLink(link, listTableFiles(directory).getFirst());
                    }
                }
                waitForOneTableFile(directory);
            } finally {
                store.release();
            }
            Files.write(directory.resolve("000001.sst.trash"), incompressibleValue);

            RocksStore reopened = new RocksStore(directory, 0, environment, new InlineContext());
            try {
                waitForOneTableFile(directory);
                assertThat(reopened.get(VALUE)).isEqualTo(incompressibleValue);
            } finally {
                reopened.release();
            }
        }
        assertThat(Files.size(link)).isGreaterThan(incompressibleValue.length);
    }

    /** Any other buffer makes the JDK allocate native memory for each probe. */
    @Test
    void probesTheDiskWithAnAlignedDirectBuffer() {
        assertThat(RocksStore.getProbeBuffer().isDirect()).isTrue();
        assertThat(RocksStore.getProbeBuffer().alignmentOffset(0, 4096)).isZero();
    }

    private static void damageTableFile(Path directory) throws IOException {
        Path file = listTableFiles(directory).getFirst();
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
    }

    private static void waitForOneTableFile(Path directory) throws IOException, InterruptedException {
        while (listTableFiles(directory).size() != 1) {
            Thread.sleep(10);
        }
    }

    /** Includes the files that are being deleted. */
    private static List<Path> listTableFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().contains(".sst"))
                    .toList();
        }
    }

    /** Returns the written keys in order. Each batch clears a range and marks it, as the installation of a snapshot does. */
    private static List<String> writeConcurrently(RocksStore store, ExecutorService writers, byte firstByte)
            throws Exception {
        CyclicBarrier start = new CyclicBarrier(WRITER_COUNT);
        List<String> keys = new ArrayList<>();
        List<Callable<Integer>> tasks = new ArrayList<>();
        for (byte writer = 0; writer < WRITER_COUNT; writer++) {
            List<WriteBatch> batches = new ArrayList<>();
            for (byte index = 0; index < BATCHES_PER_WRITER; index++) {
                byte[] key = {firstByte, writer, index};
                batches.add(new WriteBatch()
                        .deleteRange(key, new byte[] {firstByte, writer, (byte) (index + 1)})
                        .put(key, VALUE));
                keys.add(HexFormat.of().formatHex(key));
            }
            tasks.add(() -> {
                start.await();
                batches.forEach(store::write);
                return batches.size();
            });
        }
        for (Future<Integer> result : writers.invokeAll(tasks)) {
            assertThat(result.get()).isEqualTo(BATCHES_PER_WRITER);
        }
        return keys;
    }

    private static List<String> listKeys(RocksStore store) {
        List<String> keys = new ArrayList<>();
        try (KeyValueIterator entries = store.scan(new byte[] {0}, new byte[] {-1})) {
            while (entries.next()) {
                keys.add(HexFormat.of().formatHex(entries.getKey()));
            }
        }
        return keys;
    }

    private static class InlineContext implements DiskContext {
        @Override
        public <T> CompletableFuture<T> runBlocking(Callable<T> work) {
            try {
                return CompletableFuture.completedFuture(work.call());
            } catch (Exception e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public void failNode(String message, @Nullable Throwable cause) {
            throw new AssertionError(message, cause);
        }
    }
}
