package io.stratagraph.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.stratagraph.runtime.Disk;
import io.stratagraph.runtime.DiskFile;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.runtime.disk.RocksStore;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessRuntimeTest {
    private static final RuntimeOptions OPTIONS = new RuntimeOptions(new byte[] {1}, null, 32 << 20);

    @TempDir
    Path directory;

    @Test
    void filesSurviveARestart() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            NettyRuntime runtime = process.createRuntime("node", directory);
            Disk disk = runtime.getDisk();
            DiskFile file = disk.open("draft");
            disk.open("obsolete").close();
            Futures.callOnLoop(
                            runtime.getLoop(),
                            () -> file.preallocate(100_000)
                                    .thenCompose(ignored -> {
                                        file.write(99_998, new byte[] {1, 2, 3}, 1, 2);
                                        return file.sync();
                                    })
                                    .thenCompose(ignored -> disk.rename("draft", "log"))
                                    .thenCompose(ignored -> disk.delete("obsolete")))
                    .join();
        }
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            Disk disk = process.createRuntime("node", directory).getDisk();
            assertThat(disk.listFiles()).containsExactly("log");
            byte[] tail = new byte[4];
            assertThat(disk.open("log").read(99_997, tail, 0, 4)).isEqualTo(3);
            assertThat(tail).containsExactly(0, 2, 3, 0);
            assertThatThrownBy(() -> disk.open("../lock")).isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void readsFromMemoryEitherTheStoredValueOrNothing() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            KeyValueStore store = process.createRuntime("node", directory).openStore("state", 2);
            byte[] key = {1, 1, 1};
            byte[] endKey = {1, 2};
            Function<KeyValueReader, Boolean> scanKey = reader -> {
                try (KeyValueIterator iterator = reader.scan(key, endKey)) {
                    return iterator.next();
                }
            };
            store.write(new WriteBatch().put(key, key));
            assertThat(store.<byte[]>tryReadFromMemory(reader -> reader.get(key)))
                    .isEqualTo(key);
            store.flush().join();

            assertThat(store.<Boolean>tryReadFromMemory(reader -> reader.get(key) != null))
                    .isNull();
            assertThat(store.tryReadFromMemory(scanKey)).isNull();
            assertThat(store.<Boolean>tryReadFromMemory(reader -> reader.get(new byte[] {2, 2, 2}) != null))
                    .isFalse();

            assertThat(store.get(key)).isEqualTo(key);
            assertThat(store.<byte[]>tryReadFromMemory(reader -> reader.get(key)))
                    .isEqualTo(key);
            assertThat(store.tryReadFromMemory(scanKey)).isTrue();
            assertThat(process.getFailure()).isNotDone();
        }
    }

    @Test
    void makesTheDataDirectoryReadableOnlyByItsOwner() throws IOException {
        Path root = directory.resolve("new");
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            process.createRuntime("node", root);
        }
        for (Path path : List.of(root, root.resolve("files"), root.resolve("stores"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                    .isEqualTo("rwx------");
        }
    }

    @Test
    void refusesADataDirectoryInUse() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            process.createRuntime("first", directory);
            assertThatThrownBy(() -> process.createRuntime("second", directory))
                    .hasMessageContaining("another node is using it");
        }
    }

    @Test
    void frontServersShareADataDirectoryWithAStatefulNode() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            assertThat(process.createStatelessRuntime("first", directory, 1, 0).hasDataDirectory())
                    .isTrue();
            assertThat(process.createStatelessRuntime("second", directory, 1, 0).hasDataDirectory())
                    .isFalse();
            assertThat(process.createRuntime("storage", directory).hasDataDirectory())
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskErrorTakesOnlyAStatefulNodeOutOfService(boolean isStateful) throws IOException {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            NettyRuntime runtime = isStateful
                    ? process.createRuntime("node", directory)
                    : process.createStatelessRuntime("node", directory, 1, 0);
            Files.createDirectory(directory.resolve(isStateful ? "files/record" : "front/files/record"));

            assertThatThrownBy(() -> runtime.getDisk().open("record")).isInstanceOf(UncheckedIOException.class);
            assertThat(process.getFailure().isDone()).isEqualTo(isStateful);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void corruptStoreTakesTheNodeOutOfService(boolean readsInBatch) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> keys = new ArrayList<>();
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            KeyValueStore store = process.createRuntime("node", directory).openStore("state");
            for (int i = 0; i < 1000; i++) {
                byte[] key = new byte[100];
                random.nextBytes(key);
                keys.add(key);
                store.write(new WriteBatch().put(key, key));
            }
            store.flush().join();
        }
        try (Stream<Path> files = Files.list(directory.resolve("stores/state"))) {
            Path table = files.filter(path -> path.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
            byte[] content = Files.readAllBytes(table);
            content[content.length / 2] ^= 1;
            Files.write(table, content);
        }
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            KeyValueStore store = process.createRuntime("node", directory).openStore("state");
            assertThatThrownBy(() -> {
                        if (readsInBatch) {
                            store.getAll(keys)
                                    .forEachRemaining(value -> assertThat(value).isNotNull());
                        } else {
                            keys.forEach(store::get);
                        }
                    })
                    .isInstanceOf(UncheckedIOException.class);
            assertThat(process.getFailure().join()).contains("checksum", "empty data directory");
        }
    }

    /** The store is changed after the call, to show which values were read by then. */
    @Test
    void readsLargeValuesOfBatchOnlyWhenTheyAreReached() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            KeyValueStore store = process.createRuntime("node", directory).openStore("state");
            List<byte[]> keys = IntStream.range(0, 4)
                    .mapToObj(number -> new byte[] {(byte) number})
                    .toList();
            keys.forEach(key -> store.write(new WriteBatch().put(key, new byte[1 << 20])));
            store.flush().join();

            Iterator<byte[]> values = store.getAll(keys);
            keys.forEach(key -> store.write(new WriteBatch().put(key, key)));

            assertThat(values).toIterable().extracting(value -> value.length).containsExactly(1 << 20, 1, 1, 1);
        }
    }

    @Test
    void readsBatchesWithEveryPatternOfAbsentKeys() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            KeyValueStore store = process.createRuntime("node", directory).openStore("state");
            IntStream.range(0, 4)
                    .forEach(index ->
                            store.write(new WriteBatch().put(new byte[] {(byte) index, 1}, new byte[] {(byte) index})));
            for (int pattern = 0; pattern < 16; pattern++) {
                List<byte[]> keys = new ArrayList<>();
                for (int index = 0; index < 4; index++) {
                    keys.add(new byte[] {(byte) index, (byte) ((pattern >> index) & 1)});
                }
                assertThat(store.getAll(keys))
                        .toIterable()
                        .containsExactlyElementsOf(keys.stream().map(store::get).toList());
            }
        }
    }

    @Test
    void compactsRunOfTombstonesThatScanPassed() {
        try (ProcessRuntime process = new ProcessRuntime(new RuntimeOptions(new byte[32], null, 256 << 20))) {
            RocksStore store =
                    (RocksStore) process.createRuntime("node", directory).openStore("state", Integer.BYTES);
            WriteBatch puts = new WriteBatch();
            WriteBatch deletes = new WriteBatch();
            for (long number = 0; number < 50_000; number++) {
                byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
                puts.put(key, key);
                deletes.delete(key);
            }
            store.write(puts);
            store.flush().join();
            store.write(deletes);
            try (KeyValueIterator iterator = store.scanPrefixes()) {
                iterator.seek(new byte[Integer.BYTES]);
                assertThat(iterator.next()).isFalse();
            }

            assertTimeoutPreemptively(Duration.ofMinutes(1), () -> {
                while (store.getProperty("live-sst-files-size") > 10_000) {
                    // RocksDB starts a requested flush during a later write.
                    store.write(new WriteBatch().put(new byte[] {1}, new byte[0]));
                    Thread.sleep(10);
                }
            });
        }
    }

    @Test
    void adminServerReportsHealthAndMetrics() throws IOException {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            NettyRuntime runtime = process.createRuntime("node", directory);
            runtime.openStore("state");
            AtomicBoolean isReady = new AtomicBoolean();
            NodeAddress admin =
                    process.startAdminServer(new NodeAddress("127.0.0.1", 0), runtime.getLoop(), isReady::get);
            assertThat(sendGet(admin, "/health", "localhost")).startsWith("HTTP/1.1 503");
            isReady.set(true);
            assertThat(sendGet(admin, "/health", admin.toString())).startsWith("HTTP/1.1 200");
            assertThat(sendGet(admin, "/metrics", "[::1]:80"))
                    .contains("stratagraph_store_level0_files{store=\"state\"} 0", "jvm_memory_used_bytes");
            assertThat(sendGet(admin, "/metrics", "rebound.example:80")).startsWith("HTTP/1.1 403");
            runtime.failNode("disk is full", null);
            assertThat(sendGet(admin, "/health", "localhost"))
                    .startsWith("HTTP/1.1 503")
                    .contains("disk is full");
        }
    }

    @Test
    void failureIsVisibleToEveryThreadThatReportsOne() {
        try (ProcessRuntime process = new ProcessRuntime(OPTIONS)) {
            CompletableFuture<Boolean> isVisible = new CompletableFuture<>();
            Thread secondReporter = new Thread(() -> {
                process.fail("second failure", null);
                isVisible.complete(process.getFailure().isDone());
            });
            // The first report logs this cause before it publishes the failure.
            Throwable cause = new IllegalStateException() {
                @Override
                public void printStackTrace(PrintStream log) {
                    secondReporter.start();
                    while (!isVisible.isDone() && !isBlockedByCurrentThread(secondReporter)) {
                        Thread.onSpinWait();
                    }
                }
            };

            process.fail("first failure", cause);

            assertThat(isVisible).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);
            assertThat(process.getFailure()).isCompletedWithValue("first failure");
        }
    }

    private static boolean isBlockedByCurrentThread(Thread thread) {
        ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId());
        return info != null && info.getLockOwnerId() == Thread.currentThread().threadId();
    }

    private static String sendGet(NodeAddress address, String path, String host) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
            String request = "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n".formatted(path, host);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
