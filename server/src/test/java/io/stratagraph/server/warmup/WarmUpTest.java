package io.stratagraph.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.transaction.cache.CacheOptions;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

@Timeout(120)
class WarmUpTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @NullSource
    @EnumSource
    void privateClusterServesEveryKindOfRequest(CacheOptions.Scope cacheScope) throws Exception {
        try (PrivateCluster cluster = new PrivateCluster(directory, cacheScope, () -> true)) {
            assertThat(cluster.start(NodeRole.STORAGE)).isTrue();
            WarmUpClient client = cluster.connectClient();
            // The getter throws after an invalid request.
            while (client.getSuccessCount() < 1_000) {
                Thread.sleep(50);
            }
            assertThat(client.getErrorCount()).isZero();
        }
    }

    @Test
    void endsOnceClientsLoadTheNodeAndTheirRequestsAreCompiled() {
        AtomicLong taskCount = new AtomicLong(3);
        WarmUp warmUp = new WarmUp(
                NodeRole.STORAGE,
                Duration.ofMinutes(5),
                null,
                () -> taskCount.updateAndGet(count -> Math.max(0, count - 1)));
        CompletableFuture<Void> completion = warmUp.start(directory, () -> true, () -> 5_000);

        assertThat(completion).succeedsWithin(Duration.ofSeconds(15));
        assertThat(taskCount).hasValue(0);
        assertThat(directory).isEmptyDirectory();
        assertThat(warmUp.findProblem()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"STORAGE, 5000", "INDEX, 500"})
    void startsNoPrivateClusterIfClientsArriveBeforeTheNodeHasCaughtUp(NodeRole role, long clientRequestCount)
            throws IOException {
        AtomicLong pollCount = new AtomicLong();
        WarmUp warmUp = new WarmUp(role, Duration.ofMinutes(5), null, () -> 0L);

        // A private cluster would fail to create its directory in a regular file.
        warmUp.start(
                        Files.createFile(directory.resolve("file")),
                        () -> pollCount.incrementAndGet() < 0,
                        () -> pollCount.get() < 3 ? 0 : clientRequestCount)
                .join();

        assertThat(pollCount).hasValue(3);
        assertThat(warmUp.findProblem()).isEmpty();
    }

    @Test
    void reportsThatItsTimeLimitCutItOff() {
        WarmUp warmUp = new WarmUp(NodeRole.FRONT, Duration.ofNanos(1));

        warmUp.start(directory, () -> true, () -> 0).join();

        assertThat(warmUp.findProblem()).get().asString().contains("cut off", "at 0 of 80000 requests");
    }

    @Test
    void cancellationDeletesItsFilesAndThoseOfAKilledProcess() throws Exception {
        Path storeFile = Files.writeString(directory.resolve("store"), "data");
        Files.writeString(Files.createDirectory(directory.resolve("warm-up")).resolve("warm-up-storage0"), "torn");
        PrintStream log = System.err;
        WarmUp warmUp = new WarmUp(NodeRole.INDEX, Duration.ofMinutes(5));
        CompletableFuture<Void> completion = warmUp.start(directory, () -> true, () -> 0);
        while (!Files.exists(directory.resolve("warm-up/users"))) {
            assertThat(completion).isNotDone();
            Thread.sleep(50);
        }
        warmUp.cancel();
        assertThat(completion).succeedsWithin(Duration.ofMinutes(1));
        assertThat(directory.toFile().listFiles()).containsExactly(storeFile.toFile());
        assertThat(System.err).isSameAs(log);
    }
}
