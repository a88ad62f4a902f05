package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.simulation.LoopConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader of partition 0 is offered about twice the commits that it can handle, each of which also writes to partition 1. */
class CongestedPartitionTest {
    private static final int COMMIT_COUNT = 9_000;
    private static final Duration COMMIT_INTERVAL = Duration.ofNanos(333_000);

    private final StorageCluster cluster = new StorageCluster(1);
    private final List<StorageClient> lanes =
            Stream.generate(cluster::addClient).limit(4).toList();
    private final StorageClient client = lanes.getFirst();

    @Test
    void refusesOnlyTheExcessOfThatPartitionAndRecoversNothing() {
        List<ElementId> vertices = IntStream.range(0, 3)
                .mapToObj(partition -> client.addVertex(partition, 0))
                .toList();
        IntStream.range(0, 3).forEach(partition -> cluster.moveLeader(partition, cluster.nodes.get(partition)));
        // The send interval keeps Raft's messages a small part of the work.
        LoopConditions paced = new LoopConditions(Duration.ofNanos(2_000), Duration.ofMillis(8), 1024, 256 << 20);
        cluster.nodes.forEach(node -> node.setLoopConditions(paced));
        cluster.getLeader(0).setLoopConditions(paced.withMaxTaskTime(Duration.ofNanos(600_000)));
        List<CompletableFuture<CommitResult>> congested = new ArrayList<>();
        List<CompletableFuture<CommitResult>> others = new ArrayList<>();
        long timestamp = client.getTimestamp();
        lanes.forEach(StorageClient::getTimestamp);

        for (int index = 0; index < COMMIT_COUNT; index++) {
            StorageClient lane = lanes.get(index % lanes.size());
            if (index % 101 == 0) {
                lane.submit(lane.view::getTimestamp);
            }
            congested.add(lane.startCommit(
                    timestamp, List.of(), setValue(vertices.get(0), index), setValue(vertices.get(1), index)));
            if (index % 25 == 0) {
                others.add(lane.startCommit(
                        timestamp, List.of(), setValue(vertices.get(1), index), setValue(vertices.get(2), index)));
            }
            cluster.simulation.runFor(COMMIT_INTERVAL);
        }
        cluster.runForMillis(1_000);

        assertThat(others).allMatch(commit -> commit.getNow(null) instanceof CommitResult.Committed);
        assertThat(congested)
                .map(commit -> commit.getNow(null))
                .filteredOn(result -> !(result instanceof CommitResult.Committed))
                .hasSizeBetween(COMMIT_COUNT / 3, COMMIT_COUNT * 2 / 3)
                .allMatch(result ->
                        result instanceof CommitResult.Aborted aborted && aborted.reason() == AbortReason.OVERLOADED);
        assertThat(cluster.sumMetric("stratagraph.storage.recoveries")).isZero();
        assertThat(cluster.sumMetric("stratagraph.storage.rejections")).isZero();
    }
}
