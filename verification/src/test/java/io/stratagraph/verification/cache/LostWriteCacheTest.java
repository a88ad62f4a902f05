package io.stratagraph.verification.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.cache.CacheOptions;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A follower returns to a snapshot of its machine, and elects a leader with a replica that lacks a write which a cache has seen. */
class LostWriteCacheTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final String KEY = "balance";
    private static final ElementId VERTEX = ElementId.of(1);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulation,
            SimulatedLayout.SMALL.withFrontCache(
                    new CacheOptions(CacheOptions.Scope.ALL, 1 << 20, 4, 16, 64, Duration.ofMillis(100), 2)));
    private long keyReadCount;

    @Test
    void cacheKeepsNoValueThatANewLeaderHasLost() {
        assertCacheForgetsLostWrite(Duration.ofSeconds(2));
    }

    @Test
    @ExpectedToFail("The lost entries extend no lease, so the new leader lets the cache resume")
    void cacheKeepsNoValueOfALossOfUnderASecond() {
        assertCacheForgetsLostWrite(Duration.ZERO);
    }

    private void assertCacheForgetsLostWrite(Duration isolationPeriod) {
        cluster.waitUntilReady(TIMEOUT);
        write(transaction -> transaction.addVertex(
                new VertexRecord(VERTEX, "account", Map.of(KEY, List.of(PropertyValue.of(0L)))), false));
        readRepeatedly();
        ClusterView view = cluster.getNode("front1").findFront().view();
        int partition = view.getMap().getPartitionOfSlot(VERTEX.getSlot());
        ClusterNode leader = cluster.getNode(view.getRouter().getLeader(partition));
        List<ClusterNode> followers = view.getMap().listReplicas(partition).stream()
                .map(cluster::getNode)
                .filter(node -> !node.equals(leader))
                .toList();
        simulation.getNetwork().isolate(followers.getLast().getMachine());
        simulation.runFor(isolationPeriod);
        Runnable restoreMachine = followers.getFirst().getMachine().captureMachine();
        write(transaction -> transaction.setProperty(VERTEX, KEY, List.of(PropertyValue.of(1L))));
        assertThat(readRepeatedly()).isEqualTo(1L);
        assertThat(keyReadCount).as("keys read from storage").isZero();

        leader.getMachine().crash();
        followers.getFirst().getMachine().kill();
        restoreMachine.run();
        followers.getFirst().start();
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(readRepeatedly()).isEqualTo(0L);
    }

    private void write(Consumer<GraphTransaction> body) {
        simulation.await(cluster.getNode("front2")
                .findFront()
                .call(front -> front.transactions().runWrite(front.getDeadlineNanos(TIMEOUT), transaction -> {
                    body.accept(transaction);
                    return CompletableFuture.completedFuture(true);
                })));
    }

    /** Returns the last result of enough reads to fill the cache. */
    private Object readRepeatedly() {
        List<VertexRecord> rows = List.of();
        for (int count = 0; count < 8; count++) {
            simulation.runFor(Duration.ofMillis(30));
            rows = simulation.await(cluster.getNode("front1")
                    .findFront()
                    .call(front -> front.transactions()
                            .runRead(
                                    front.getDeadlineNanos(TIMEOUT),
                                    transaction -> transaction
                                            .getSnapshot()
                                            .readVertices(List.of(VERTEX), VertexQuery.WHOLE)
                                            .whenComplete((_, _) -> keyReadCount =
                                                    transaction.getCounters().getKeyReadCount()))));
        }
        return rows.getFirst().getValues(KEY).getFirst().value();
    }
}
