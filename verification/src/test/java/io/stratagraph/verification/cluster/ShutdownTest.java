package io.stratagraph.verification.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Futures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.driver.Client;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class ShutdownTest {
    private static final int WRITER_COUNT = 16;

    /** One is answered on the lane's loop, and the other by TinkerPop's steps on a thread of its own. */
    private static final List<String> SCRIPTS = List.of(
            "g.addV('card').property(T.id, cardId)",
            "g.withSideEffect('unused', 0).addV('card').property(T.id, cardId)");

    private final Set<String> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final CountDownLatch progress = new CountDownLatch(1_000);

    @Test
    void frontServerAnswersEveryAcceptedWriteAfterSigterm(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory);
                ExecutorService threads = Executors.newFixedThreadPool(WRITER_COUNT)) {
            Client client = cluster.openDriver(0).connect();
            List<Future<String>> writers = IntStream.range(0, WRITER_COUNT)
                    .mapToObj(writer -> threads.submit(() -> writeUntilError(client, writer)))
                    .toList();
            boolean hasProgressed = progress.await(5, TimeUnit.MINUTES);

            cluster.getCluster()
                    .stopNode(cluster.getCluster()
                            .getNodes(NodeRole.FRONT)
                            .getFirst()
                            .name());

            assertThat(hasProgressed).isTrue();
            List<String> errors = new ArrayList<>();
            for (Future<String> writer : writers) {
                errors.add(writer.get());
            }
            // A request that arrives as the connection closes gets no answer, but it has not been accepted either.
            assertThat(errors)
                    .anyMatch(error -> error.startsWith("RETRYABLE:"))
                    .noneMatch(error -> error.startsWith("UNKNOWN_OUTCOME:"));
            assertThat(cluster.connect(1).V().id().toList()).containsExactlyInAnyOrderElementsOf(acknowledgedIds);
        }
    }

    /** Returns the message of the first error. */
    private String writeUntilError(Client client, int writer) {
        for (int sequence = 0; ; sequence++) {
            String id = writer + "-" + sequence;
            try {
                client.submit(SCRIPTS.get(writer % SCRIPTS.size()), Map.of("cardId", id))
                        .all()
                        .join();
            } catch (RuntimeException e) {
                return String.valueOf(Futures.unwrap(e).getMessage());
            }
            acknowledgedIds.add(id);
            progress.countDown();
        }
    }
}
