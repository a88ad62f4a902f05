package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeRole;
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

    public MajorityLoss(SimulatedCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.random = cluster.getSimulation().getRandom();
        this.log = log;
    }

    /** Begins the interval whose writes are lost: saves the disks of the majority, and stops the minority. */
    public void beginLostInterval() {
        ClusterMap map = cluster.getReadyFronts().getFirst().view().getMap();
        PartitionPlacement partition =
                map.getPlacement(random.nextInt(ClusterMap.METADATA_PARTITION, map.getPartitionCount()));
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

    /** Damages the majority and starts the nodes that remain. Returns the names of the others. */
    public List<String> endLostInterval() {
        boolean isMixed = random.nextInt(4) == 0;
        Damage commonDamage = drawDamage();
        List<ClusterNode> lostNodes = new ArrayList<>();
        victims.forEach((node, image) -> {
            Damage damage = isMixed ? drawDamage() : commonDamage;
            log.accept(damage + " at " + node);
            node.getMachine().crash();
            switch (damage) {
                case EMPTY_DISK -> node.getMachine().wipeDisk();
                case OLD_DISK -> node.getMachine().restoreDisk(image);
                case DECOMMISSION -> {
                    lostNodes.add(node);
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
        return lostNodes.stream().map(ClusterNode::toString).toList();
    }

    private Damage drawDamage() {
        return Damage.values()[random.nextInt(Damage.values().length)];
    }
}
