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

/** The leader of partition 0 is offered at least twice the commits that it can handle, each of which also writes to partition 1. */
class CongestedPartitionTest {

    /** The send interval keeps Raft's messages a small part of the work. */
    private static final LoopConditions PACED =
            new LoopConditions(Duration.ofNanos(2_000), Duration.ofMillis(8), 1024, 256 << 20);

    private final StorageCluster cluster = new StorageCluster(1);
    private final List<StorageClient> lanes =
            Stream.generate(cluster::addClient).limit(4).toList();
    private final StorageClient client = lanes.getFirst();

    @Test
    void refusesOnlyTheExcessOfThatPartitionAndRecoversNothing() {
        assertRefusesOnlyTheExcess(PACED, Duration.ofNanos(600_000), 9_000, Duration.ofNanos(333_000), 101);
    }

    @Test
    void refusesOnlyTheExcessIfReplicationAndTimestampsAreMostOfTheWork() {
        assertRefusesOnlyTheExcess(LoopConditions.DEFAULT, Duration.ofMillis(2), 3_000, Duration.ofMillis(1), 1);
    }

    /** More prepares arrive before the first report of a queue than the leader can serve within their timeout. */
    @Test
    void keepsCommittingAfterASuddenSixfoldOverload() {
        List<CompletableFuture<CommitResult>> congested =
                runLoad(PACED, Duration.ofNanos(600_000), 30_000, Duration.ofNanos(100_000), 101);

        assertThat(congested)
                .allMatch(CompletableFuture::isDone)
                .filteredOn(commit -> commit.join() instanceof CommitResult.Committed)
                .hasSizeGreaterThan(3_500);
    }

    private void assertRefusesOnlyTheExcess(
            LoopConditions conditions,
            Duration leaderTaskTime,
            int commitCount,
            Duration commitInterval,
            int commitsPerTimestamp) {
        assertThat(runLoad(conditions, leaderTaskTime, commitCount, commitInterval, commitsPerTimestamp))
                .map(commit -> commit.getNow(null))
                .filteredOn(result -> !(result instanceof CommitResult.Committed))
                .hasSizeBetween(commitCount / 3, commitCount * 2 / 3)
                .allMatch(result ->
                        result instanceof CommitResult.Aborted aborted && aborted.reason() == AbortReason.OVERLOADED);
        assertThat(cluster.sumMetric("stratagraph.storage.recoveries")).isZero();
        assertThat(cluster.sumMetric("stratagraph.storage.rejections")).isZero();
    }

    /** Returns the commits that write to partition 0, and requires that all others succeed. */
    private List<CompletableFuture<CommitResult>> runLoad(
            LoopConditions conditions,
            Duration leaderTaskTime,
            int commitCount,
            Duration commitInterval,
            int commitsPerTimestamp) {
        List<ElementId> vertices = IntStream.range(0, 3)
                .mapToObj(partition -> client.addVertex(partition, 0))
                .toList();
        IntStream.range(0, 3).forEach(partition -> cluster.moveLeader(partition, cluster.nodes.get(partition)));
        cluster.nodes.forEach(node -> node.setLoopConditions(conditions));
        cluster.getLeader(0).setLoopConditions(conditions.withMaxTaskTime(leaderTaskTime));
        List<CompletableFuture<CommitResult>> congested = new ArrayList<>();
        List<CompletableFuture<CommitResult>> others = new ArrayList<>();
        long timestamp = client.getTimestamp();
        lanes.forEach(StorageClient::getTimestamp);

        for (int index = 0; index < commitCount; index++) {
            StorageClient lane = lanes.get(index % lanes.size());
            if (index % commitsPerTimestamp == 0) {
                lane.submit(lane.view::getTimestamp);
            }
            congested.add(lane.startCommit(
                    timestamp, List.of(), setValue(vertices.get(0), index), setValue(vertices.get(1), index)));
            if (index % 25 == 0) {
                others.add(lane.startCommit(
                        timestamp, List.of(), setValue(vertices.get(1), index), setValue(vertices.get(2), index)));
            }
            cluster.simulation.runFor(commitInterval);
        }
        cluster.runForMillis(1_000);

        assertThat(others).allMatch(commit -> commit.getNow(null) instanceof CommitResult.Committed);
        return congested;
    }
}
