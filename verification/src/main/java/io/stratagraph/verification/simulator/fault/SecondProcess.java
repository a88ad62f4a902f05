package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A storage node is paused and replaced by another machine with an empty disk. Once that is ready, the first process
 * resumes on one side of a network partition, where it would complete a majority if it still counted.
 */
final class SecondProcess {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final ClusterNode original;
    private final ClusterNode replacement;
    private final List<SimulatedNode> originalSide = new ArrayList<>();
    private final List<SimulatedNode> replacementSide = new ArrayList<>();
    private final Cancellable interception;
    private Cancellable pollTimer;

    private SecondProcess(SimulatedCluster cluster, ClusterNode original) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.original = original;
        original.getMachine().pause();
        this.replacement = cluster.startReplacement(original);
        this.interception = simulation.getNetwork().addInterceptor(this::dropIfCrossing);
        this.pollTimer = simulation.schedule(POLL_NANOS, this::resumeOriginalWhenReplaced);
    }

    static Fault createFault(SimulatedCluster cluster, LossBudget budget) {
        return victim -> {
            if (victim.findStorage() == null || !budget.canLose(victim)) {
                return null;
            }
            budget.reserve(victim);
            SecondProcess fault = new SecondProcess(cluster, victim);
            return () -> {
                fault.stopBothProcesses();
                budget.recordLoss(victim);
                budget.release(victim);
                victim.start();
            };
        };
    }

    private void resumeOriginalWhenReplaced() {
        if (!replacement.isReady()) {
            pollTimer = simulation.schedule(POLL_NANOS, this::resumeOriginalWhenReplaced);
            return;
        }
        RandomGenerator random = simulation.getRandom();
        List<ClusterNode> others = new ArrayList<>(cluster.getNodes());
        others.remove(original);
        Collections.shuffle(others, random);
        int remainingPeerCount = cluster.getLayout().shape().replicaCount() / 2;
        for (ClusterNode node : others) {
            if (node.getRole() == NodeRole.STORAGE) {
                (remainingPeerCount-- > 0 ? originalSide : replacementSide).add(node.getMachine());
            } else if (random.nextBoolean()) {
                (random.nextBoolean() ? originalSide : replacementSide).add(node.getMachine());
            }
        }
        originalSide.add(original.getMachine());
        replacementSide.add(replacement.getMachine());
        simulation.getNetwork().routeAddress(originalSide, original.getMachine());
        replacement.getMachine().resetConnections();
        original.getMachine().resume();
    }

    private boolean dropIfCrossing(SimulatedMessage message) {
        List<SimulatedNode> ends = List.of(message.getSource(), message.getTarget());
        boolean isCrossing = !Collections.disjoint(ends, originalSide) && !Collections.disjoint(ends, replacementSide);
        if (isCrossing) {
            message.reportLoss();
        }
        return isCrossing;
    }

    /** The node keeps its first machine, with either of the two disks. */
    private void stopBothProcesses() {
        pollTimer.cancel();
        interception.cancel();
        replacement.getMachine().kill();
        original.getMachine().kill();
        cluster.routeAddress(original.getMachine());
        if (simulation.getRandom().nextBoolean()) {
            original.getMachine().restoreDisk(replacement.getMachine().captureDisk());
        }
    }
}
