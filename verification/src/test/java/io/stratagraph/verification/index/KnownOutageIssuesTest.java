package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The outages of docs/known-issues.md that the simulator shows. */
class KnownOutageIssuesTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void leaderWithoutLinksToTheMetadataVotersHandsOver() {
        IndexCluster cluster = new IndexCluster(1, new ClusterShape(6, 1, 6, 3, 1));
        Front front = cluster.addFront(false);
        front.addVertices(100, id -> id);
        List<String> voterNames = front.view.getMap().metadata().replicas();
        long vertex = LongStream.range(0, 100)
                .filter(id -> front.view.getMap().listReplicas(getPartition(front, id)).stream()
                        .noneMatch(voterNames::contains))
                .findFirst()
                .orElseThrow();
        cluster.simulation
                .getNetwork()
                .partition(List.of(cluster.getLeader(getPartition(front, vertex))), cluster.storageNodes.subList(0, 3));
        front.run(() -> new SchemaStore(front.view)
                .apply(
                        new SchemaSpec(List.of(Front.createIndex("other", IndexType.LONG, false)), List.of()),
                        ApplyOptions.ALLOW_DROP));
        cluster.runForSeconds(20);

        CompletableFuture<Void> write = front.startSet(vertex, 0L);
        cluster.runForSeconds(11);

        assertThat(write).isCompleted();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void reportsNoNodeAsStoppableWhileAnotherIsDeactivated() {
        IndexCluster cluster = new IndexCluster(1, 3, 1);
        Front front = cluster.addFront(false);
        SimulatedNode paused = cluster.storageNodes.getLast();
        paused.pause();
        cluster.runForSeconds(40);
        front.addVertices(100, id -> id);
        // The node's backlog of Raft messages ends with its deactivation.
        cluster.simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().name().equals("raft.deliver")
                        && message.getTarget().equals(paused));

        paused.resume();

        for (int pollCount = 0; pollCount < 20; pollCount++) {
            cluster.simulation.runFor(Duration.ofMillis(100));
            assertThat(front.run(() -> ClusterOperations.getStatus(front.view)).nodes())
                    .noneMatch(node -> node.name().equals("storage1") && node.canStop());
        }
    }

    private static int getPartition(Front front, long id) {
        return front.view.getMap().getPartitionOfSlot(ElementId.of(id).getSlot());
    }
}
