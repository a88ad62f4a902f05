package io.stratagraph.verification.simulator;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.VersionRange;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.OperatorClient;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Takes a cluster from a release that lacks the latest feature version to this one. Most nodes are upgraded, and some rolled
 * back, before the faults begin. The last node and the finalization meet the faults.
 */
final class RollingUpgrade {
    private static final VersionRange OLDER_RELEASE =
            new VersionRange(FeatureVersion.SUPPORTED.min(), FeatureVersion.SUPPORTED.max() - 1);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final OperatorClient operator;
    private final ClusterNode lastNode;
    private boolean isFinalized;

    /** Call it before the simulation runs, so that the first processes are those of the older release. */
    RollingUpgrade(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.operator = new OperatorClient(cluster);
        this.lastNode = cluster.getNodes(NodeRole.INDEX).getLast();
        cluster.getNodes().forEach(node -> node.installRelease(OLDER_RELEASE));
    }

    /** Restarts the nodes in turn, and schedules the finalization within {@code maxDelay}. */
    void restartNodes(Runnable sendRequest, Duration maxDelay) {
        List<ClusterNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        if (random.nextInt(4) == 0) {
            nodes.remove(lastNode);
            lastNode.installRelease(FeatureVersion.SUPPORTED);
        }
        for (ClusterNode node : nodes) {
            sendRequest.run();
            restartNode(node, FeatureVersion.SUPPORTED);
        }
        restartNode(nodes.getFirst(), OLDER_RELEASE);
        sendRequest.run();
        restartNode(nodes.getFirst(), FeatureVersion.SUPPORTED);
        cluster.getSimulation()
                .schedule(
                        random.nextLong(maxDelay.toNanos()),
                        () -> operator.callWithRetries(front -> ClusterOperations.finalizeUpgrade(front.view()))
                                .thenAccept(result ->
                                        isFinalized = result.featureVersion() == FeatureVersion.LATEST.getNumber()));
    }

    /** Demands that the finalization succeeds without faults, and that the older release then refuses to run. */
    void finishUpgrade() {
        if (!isFinalized) {
            restartNode(lastNode, FeatureVersion.SUPPORTED);
        }
        cluster.waitUntilEmpty(
                "the upgrade is not finalized",
                TIMEOUT,
                () -> isFinalized ? List.of() : List.of(operator.getLastRefusal()));
        ClusterNode node =
                cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
        node.getMachine().kill();
        node.getMachine().expectFailure("Start the node with the newer release");
        node.installRelease(OLDER_RELEASE);
        node.start();
        cluster.waitUntilEmpty(
                "the older release still runs",
                TIMEOUT,
                () -> node.getMachine().isRunning() ? List.of(node) : List.of());
        node.getMachine().forbidFailure();
        restartNode(node, FeatureVersion.SUPPORTED);
    }

    private void restartNode(ClusterNode node, VersionRange release) {
        node.getMachine().kill();
        node.installRelease(release);
        node.start();
        cluster.waitUntilReady(TIMEOUT);
    }
}
