package io.stratagraph.verification.simulator.fault;

import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.StorageNode;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Kills, power losses, pauses and clock errors. */
record ProcessFaults(SimulatedCluster cluster, RandomGenerator random) {
    Map<String, Fault> getFaults() {
        return Map.of(
                "kill",
                victim -> stopNodes(List.of(victim), SimulatedNode::kill),
                "kill of several nodes",
                victim -> stopNodes(drawVictims(victim), SimulatedNode::kill),
                "power loss",
                victim -> stopNodes(List.of(victim), SimulatedNode::crash),
                "power loss of several nodes",
                victim -> stopNodes(drawVictims(victim), SimulatedNode::crash),
                "graceful restart",
                ProcessFaults::stopGracefully,
                "pause",
                this::pauseNode,
                "pause of one loop",
                ProcessFaults::pauseLoop,
                "clock error",
                this::skewClock);
    }

    /** Returns a majority of the victim's tier, all of that tier, or the whole cluster. */
    private List<ClusterNode> drawVictims(ClusterNode victim) {
        List<ClusterNode> tier = new ArrayList<>(cluster.getNodes(victim.getRole()));
        Collections.shuffle(tier, random);
        return switch (random.nextInt(3)) {
            case 0 -> tier.subList(0, tier.size() / 2 + 1);
            case 1 -> tier;
            default -> cluster.getNodes();
        };
    }

    private static Runnable stopNodes(List<ClusterNode> nodes, Consumer<SimulatedNode> action) {
        nodes.forEach(node -> action.accept(node.getMachine()));
        return () -> nodes.forEach(ClusterNode::start);
    }

    private static @Nullable Runnable stopGracefully(ClusterNode victim) {
        StorageNode node = victim.findStorage();
        if (node == null || victim.getMachine().isPaused()) {
            return null;
        }
        node.handOffLeadership().thenRun(victim.getMachine()::kill);
        return () -> {
            if (node.equals(victim.findStorage())) {
                victim.getMachine().kill();
            }
            victim.start();
        };
    }

    private Runnable pauseNode(ClusterNode victim) {
        victim.getMachine().pause();
        return victim.getMachine()::resume;
    }

    private static Runnable pauseLoop(ClusterNode victim) {
        victim.getMachine().pauseRandomLoop();
        return victim.getMachine()::resume;
    }

    /** Jumps by up to about two minutes, and runs between four times too slow and four times too fast. */
    private Runnable skewClock(ClusterNode victim) {
        Duration jump = Duration.ofMillis(random.nextLong(1L << random.nextInt(18)));
        victim.getMachine().adjustClock(jump, StrictMath.pow(4, random.nextDouble(-1, 1)));
        return () -> victim.getMachine().adjustClock(Duration.ZERO, 1);
    }
}
