package io.stratagraph.verification.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The traces that break the rules "a recovering replica confirms timestamps" and "a replaced process does". */
class TimestampTraceTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, SimulatedLayout.SMALL);
    private final SimulatedNode deposed = cluster.getNode("storage1").getMachine();
    private final SimulatedNode restored = cluster.getNode("storage2").getMachine();
    private final SimulatedNode current = cluster.getNode("storage3").getMachine();

    @Test
    void oldDiskDoesNotConfirmDeposedLeader() {
        cluster.waitUntilReady(Duration.ofSeconds(10));
        FrontProcess informedFront = cluster.getReadyFronts().get(0);
        FrontProcess misledFront = cluster.getReadyFronts().get(1);
        SimulatedNode.DiskImage oldDisk = restored.captureDisk();

        // A failed heartbeat must not make the second front server fetch a timestamp from the successor.
        Cancellable silence = simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().getName().equals("front2"));

        // With its clock almost stopped, the leader never notices that it has lost its followers.
        deposed.adjustClock(Duration.ZERO, 1e-6);
        simulation
                .getNetwork()
                .partition(
                        List.of(deposed),
                        List.of(restored, current, cluster.getNode("front1").getMachine()));
        long latest = simulation.await(informedFront.call(front -> front.view().getTimestamp()));

        restored.crash();
        restored.restoreDisk(oldDisk);
        simulation
                .getNetwork()
                .partition(
                        List.of(current),
                        List.of(restored, cluster.getNode("front2").getMachine()));
        cluster.getNode("storage2").start();
        silence.cancel();
        Map<String, MetadataProtocol.TimestampResponse> responses = recordResponsesTo("front2");
        CompletableFuture<Long> timestamp =
                misledFront.call(front -> front.view().getTimestamp());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(responses.get("storage1").grant().timestamp()).isLessThan(latest);
        assertThat(responses.get("storage2").term())
                .isEqualTo(responses.get("storage1").term());
        assertThat(timestamp).isNotDone();

        deposed.adjustClock(Duration.ZERO, 1);
        simulation.getNetwork().heal();
        assertThat(simulation.await(timestamp)).isGreaterThan(latest);
    }

    @Test
    void replacedProcessDoesNotConfirmDeposedLeader() {
        cluster.waitUntilReady(Duration.ofSeconds(10));
        FrontProcess informedFront = cluster.getReadyFronts().get(0);
        FrontProcess misledFront = cluster.getReadyFronts().get(1);
        SimulatedNode misled = cluster.getNode("front2").getMachine();
        restored.pause();
        ClusterNode replacement = cluster.startReplacement(cluster.getNode("storage2"));
        simulation.runUntil(replacement::isReady);

        simulation.getNetwork().routeAddress(List.of(misled), restored);
        misled.resetConnections();
        deposed.adjustClock(Duration.ZERO, 1e-6);
        simulation.getNetwork().partition(List.of(deposed), List.of(restored));
        simulation
                .getNetwork()
                .partition(
                        List.of(deposed, restored, misled),
                        List.of(
                                replacement.getMachine(),
                                current,
                                cluster.getNode("front1").getMachine()));
        long latest = simulation.await(informedFront.call(front -> front.view().getTimestamp()));
        restored.resume();
        Map<String, MetadataProtocol.TimestampResponse> responses = recordResponsesTo("front2");
        CompletableFuture<Long> timestamp =
                misledFront.call(front -> front.view().getTimestamp());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(responses.get("storage1").grant().timestamp()).isLessThan(latest);
        assertThat(responses.get("storage2").activationIndex()).isPositive();
        assertThat(timestamp).isNotDone();
    }

    @Test
    void leaderThatRespondsOnTwoRoutesDoesNotConfirmItself() {
        cluster.waitUntilReady(Duration.ofSeconds(10));
        SimulatedNode misled = cluster.getNode("front2").getMachine();
        deposed.adjustClock(Duration.ZERO, 1e-6);
        simulation.getNetwork().isolate(current);
        // The restarted node stays recovering, so it is a relay that confirms nothing.
        simulation
                .getNetwork()
                .addInterceptor(message -> message.getMethod().name().startsWith("raft."));
        restored.crash();
        cluster.getNode("storage2").start();
        Map<String, MetadataProtocol.TimestampResponse> responses = recordResponsesTo("front2");
        simulation.getNetwork().block(misled, deposed);

        CompletableFuture<Long> timestamp =
                cluster.getReadyFronts().get(1).call(front -> front.view().getTimestamp());
        simulation.runFor(Duration.ofMillis(700));
        simulation.getNetwork().unblock(misled, deposed);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(responses.get("storage1").grant()).isNotNull();
        assertThat(timestamp).isNotDone();
    }

    private Map<String, MetadataProtocol.TimestampResponse> recordResponsesTo(String frontName) {
        Map<String, MetadataProtocol.TimestampResponse> responses = new HashMap<>();
        simulation.getNetwork().addInterceptor(message -> {
            Object body = message.getTarget().getName().equals(frontName)
                    ? message.decodeBody().orElse(null)
                    : null;
            if ((body instanceof MetadataProtocol.StableResponse stable ? stable.response() : body)
                    instanceof MetadataProtocol.TimestampResponse response) {
                responses.put(message.getSource().getName(), response);
            }
            return false;
        });
        return responses;
    }
}
