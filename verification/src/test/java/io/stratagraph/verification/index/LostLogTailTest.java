package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.VersionRange;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition loses writes in an ordinary election, because a replica returns to a recent snapshot of its machine's memory. */
class LostLogTailTest {
    private static final int VERTEX_COUNT = 20;
    private static final int LOST_COUNT = 5;

    private IndexCluster cluster;
    private Front front;

    /** A known limit: no clock and no replica tells this from a restart of a follower while the third was briefly cut off. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsAcknowledgedWrites() {
        startCluster(FeatureVersion.LATEST);
        loseWrites(() -> {});

        assertThat(pollRecovery(List.of())).isEmpty();
        assertThat(front.find("lost")).hasSize(LOST_COUNT);
    }

    /** With {@code isPassed}, the new log passes the position of the index replicas while those are stopped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evidenceOfAnIndexReplicaNeedsConsentAndSearchesAreExactAfterwards(boolean isPassed) {
        startCluster(FeatureVersion.LATEST);
        loseWrites(() -> {
            if (isPassed) {
                // An idle replica makes its checkpoint durable.
                cluster.runForSeconds(21);
                cluster.indexNodes.forEach(SimulatedNode::kill);
            }
        });
        if (isPassed) {
            front.setAll(VERTEX_COUNT, "other");
            front.setAll(VERTEX_COUNT, "later");
            cluster.indexNodes.forEach(cluster::startIndexNode);
        }
        cluster.runForSeconds(8);

        assertThat(pollRecovery(List.of())).containsExactly(0);

        pollRecovery(List.of(0));
        cluster.runForSeconds(5);
        front.setAll(VERTEX_COUNT, "later");
        assertSearchesAreExact();
    }

    @Test
    @ExpectedToFail("A cursor names no term, so a leader cannot tell that it follows lost writes")
    void refusesAFeedCursorAfterLostWritesThatNoIndexReplicaHasSeen() {
        startCluster(FeatureVersion.LATEST);
        front.applySchema(new SchemaSpec(List.of(), List.of()).withFeed(new FeedConfig(3600)));
        cluster.runForSeconds(2);
        FeedMerger merger = new FeedMerger(front.view);
        List<FeedCursor> cursors = new ArrayList<>();
        loseWritesOf(() -> {
            front.setAll(LOST_COUNT, "lost");
            cursors.add(front.run(() -> merger.findCurrentCursor(getDeadlineNanos())));
        });

        assertThatThrownBy(() -> front.run(() -> merger.readPage(cursors.getFirst(), 1 << 20, getDeadlineNanos())))
                .hasMessageContaining("is invalid");
    }

    private long getDeadlineNanos() {
        return front.getLoop().getNanos() + Duration.ofSeconds(10).toNanos();
    }

    @Test
    void indexReplicaThatIsAheadRebuildsBeforeTheFinalization() {
        startCluster(FeatureVersion.ONLINE_GROWTH);
        loseWrites(() -> {});

        front.setAll(VERTEX_COUNT, "later");

        assertSearchesAreExact();
    }

    @Test
    void keepsAcknowledgedWritesIfTheLaggingReplicaHasRestartedToo() {
        cluster = new IndexCluster(1, new ClusterShape(6, 2, 6, 3, 2));
        front = cluster.addFront(false);
        ClusterMap map = front.view.getMap();
        PartitionPlacement placement = map.partitions().stream()
                .filter(candidate -> Collections.disjoint(
                        candidate.replicas(), map.metadata().replicas()))
                .findFirst()
                .orElseThrow();
        List<SimulatedNode> replicas = cluster.storageNodes.stream()
                .filter(node -> placement.replicas().contains(node.getName()))
                .toList();
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(VERTEX_COUNT, _ -> "first");
        Runnable restoreMachine = replicas.get(1).captureMachine();
        replicas.get(2).kill();
        front.setAll(VERTEX_COUNT, "later");

        replicas.forEach(SimulatedNode::kill);
        restoreMachine.run();
        replicas.subList(1, 3).forEach(cluster::startStorageNode);
        cluster.runForSeconds(8);
        cluster.startStorageNode(replicas.getFirst());
        cluster.runForSeconds(8);

        assertSearchesAreExact();
    }

    private void startCluster(FeatureVersion version) {
        cluster = new IndexCluster(1, new ClusterShape(3, 2, 1, 3, 2), new VersionRange(1, version.getNumber()));
        front = cluster.addFront(false);
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(VERTEX_COUNT, _ -> "first");
        cluster.runForSeconds(2);
    }

    private void loseWrites(Runnable beforeLoss) {
        loseWritesOf(() -> {
            front.setAll(LOST_COUNT, "lost");
            assertThat(front.find("lost")).hasSize(LOST_COUNT);
            beforeLoss.run();
        });
    }

    private void loseWritesOf(Runnable writes) {
        List<SimulatedNode> replicas = new ArrayList<>(cluster.storageNodes);
        SimulatedNode leader = cluster.getLeader(0);
        replicas.remove(leader);
        SimulatedNode restored = replicas.getFirst();
        cluster.simulation.getNetwork().isolate(replicas.getLast());
        Runnable restoreMachine = restored.captureMachine();
        cluster.runForSeconds(2);
        writes.run();

        leader.crash();
        leader.wipeDisk();
        restored.kill();
        restoreMachine.run();
        cluster.startStorageNode(restored);
        cluster.simulation.getNetwork().heal();
        cluster.runForSeconds(8);
        cluster.startStorageNode(leader);
        cluster.runForSeconds(8);
    }

    private void assertSearchesAreExact() {
        assertThat(front.find("later"))
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, VERTEX_COUNT).boxed().toList());
        front.assertAllReplicasExact();
    }

    private List<Integer> pollRecovery(List<Integer> acceptedPartitions) {
        return front.run(() -> front.view
                        .createMajorityRecovery()
                        .poll(new MajorityRecovery.Request(List.of(), acceptedPartitions, 0)))
                .listLostPartitions();
    }
}
