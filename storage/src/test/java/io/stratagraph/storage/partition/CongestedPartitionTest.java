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
    private static final int DURATION_MILLIS = 3_000;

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
        cluster.getLeader(0).setLoopConditions(LoopConditions.DEFAULT.withMaxTaskTime(Duration.ofMillis(2)));
        List<CompletableFuture<CommitResult>> congested = new ArrayList<>();
        List<CompletableFuture<CommitResult>> others = new ArrayList<>();
        long timestamp = client.getTimestamp();
        lanes.forEach(StorageClient::getTimestamp);

        for (int millis = 0; millis < DURATION_MILLIS; millis++) {
            StorageClient lane = lanes.get(millis % lanes.size());
            lane.submit(lane.view::getTimestamp);
            congested.add(lane.startCommit(
                    timestamp, List.of(), setValue(vertices.get(0), millis), setValue(vertices.get(1), millis)));
            if (millis % 25 == 0) {
                others.add(lane.startCommit(
                        timestamp, List.of(), setValue(vertices.get(1), millis), setValue(vertices.get(2), millis)));
            }
            cluster.runForMillis(1);
        }
        cluster.runForMillis(1_000);

        assertThat(others).allMatch(commit -> commit.getNow(null) instanceof CommitResult.Committed);
        assertThat(congested)
                .map(commit -> commit.getNow(null))
                .filteredOn(result -> !(result instanceof CommitResult.Committed))
                .hasSizeBetween(DURATION_MILLIS / 3, DURATION_MILLIS * 2 / 3)
                .allMatch(result ->
                        result instanceof CommitResult.Aborted aborted && aborted.reason() == AbortReason.OVERLOADED);
        assertThat(cluster.sumMetric("stratagraph.storage.recoveries")).isZero();
        assertThat(cluster.sumMetric("stratagraph.storage.rejections")).isZero();
    }
}
