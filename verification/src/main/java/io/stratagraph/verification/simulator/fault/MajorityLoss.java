package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Destroys the latest state of a majority of one partition's replicas, and of whatever else their nodes hold. The other
 * replicas stop earlier, so acknowledged writes are lost.
 */
public final class MajorityLoss {
    private enum Damage {
        EMPTY_DISK,
        OLD_DISK,
        DECOMMISSION
    }

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final Map<ClusterNode, SimulatedNode.DiskImage> victims = new LinkedHashMap<>();
    private final List<String> lostNodes = new ArrayList<>();
    private int destroyedDiskCount;

    public MajorityLoss(SimulatedCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.log = log;
    }

    /** Begins the interval whose writes are lost: saves the disks of the majority, and stops the minority. */
    public void beginLostInterval() {
        ClusterMap map = cluster.getReadyFronts().getFirst().view().getMap();
        List<Integer> groupIds = map.listGroupIds();
        PartitionPlacement partition = map.getPlacement(groupIds.get(random.nextInt(groupIds.size())));
        List<String> names = new ArrayList<>(partition.replicas());
        Collections.shuffle(names, random);
        for (String name : names) {
            ClusterNode node = cluster.getNode(name);
            if (victims.size() <= names.size() / 2) {
                victims.put(node, node.getMachine().captureDisk());
            } else {
                node.getMachine().crash();
            }
        }
        log.accept("only %s run of %s".formatted(victims.keySet(), partition));
    }

    /** Damages the majority and starts the nodes that remain. */
    public void endLostInterval() {
        boolean isMixed = random.nextInt(4) == 0;
        Damage commonDamage = drawDamage();

        victims.forEach((node, image) -> {
            Damage damage = isMixed ? drawDamage() : commonDamage;
            log.accept(damage + " at " + node);
            node.getMachine().crash();
            destroyedDiskCount += damage == Damage.OLD_DISK ? 0 : 1;
            switch (damage) {
                case EMPTY_DISK -> node.getMachine().wipeDisk();
                case OLD_DISK -> node.getMachine().restoreDisk(image);
                case DECOMMISSION -> {
                    lostNodes.add(node.toString());
                    cluster.removeNode(node);
                    cluster.addNode(NodeRole.STORAGE);
                }
            }
        });
        if (random.nextInt(4) == 0) {
            log.accept("power failure");
            cluster.getNodes().forEach(node -> node.getMachine().crash());
        }
        cluster.getNodes().forEach(ClusterNode::start);
    }

    /** Returns the nodes that are gone for good. */
    public List<String> getLostNodes() {
        return List.copyOf(lostNodes);
    }

    /** Returns whether as many disks are destroyed as a partition has replicas. */
    public boolean mayHaveDestroyedAllReplicas() {
        return destroyedDiskCount >= cluster.getLayout().shape().replicaCount();
    }

    /**
     * A decommission refuses the last replica of a partition, and advises to start its node with an empty directory. The
     * operator does so only if as many disks are destroyed as a partition has replicas, so a needless refusal fails the seed.
     */
    public void followAdvice(Outage outage) {
        if (outage.cause() == Outage.Cause.LAST_REPLICA_UNREACHABLE
                && mayHaveDestroyedAllReplicas()
                && lostNodes.containsAll(outage.unreachableNodes())) {
            log.accept("the operator starts %s with empty disks".formatted(outage.unreachableNodes()));
            lostNodes.removeAll(outage.unreachableNodes());
            outage.unreachableNodes().stream().map(cluster::getNode).forEach(cluster::reinstallNode);
        }
    }

    private Damage drawDamage() {
        return Damage.values()[random.nextInt(Damage.values().length)];
    }
}
