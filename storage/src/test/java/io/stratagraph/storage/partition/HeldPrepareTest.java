package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.transaction.CommitResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A busy leader validates its prepares when it replicates. */
class HeldPrepareTest {
    private static final int WRITE_COUNT = 1_000;

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final List<ElementId> vertices =
            IntStream.range(0, 20).mapToObj(_ -> client.addVertex(0, 0)).toList();

    @Test
    void everyHeldPrepareIsDecidedAcrossAChangeOfLeader() {
        long startTimestamp = client.getTimestamp();
        List<CompletableFuture<CommitResult>> results = new ArrayList<>();
        for (int index = 0; index < WRITE_COUNT; index++) {
            results.add(client.startCommit(
                    startTimestamp, List.of(), setValue(vertices.get(index % vertices.size()), index)));
            cluster.simulation.runFor(Duration.ofNanos(100_000));
        }

        cluster.changeLeader(0);

        assertThat(results.stream().map(cluster::await)).allMatch(CommitResult.Committed.class::isInstance);
        cluster.runForMillis(1_000);
        assertThat(cluster.sumReservedBytes()).isZero();
    }
}
