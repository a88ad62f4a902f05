package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Old, empty, corrupt, full and slow disks. */
final class DiskFaults {
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final Map<String, List<SimulatedNode.DiskImage>> images = new HashMap<>();
    private final LossBudget budget;

    DiskFaults(SimulatedCluster cluster, RandomGenerator random, LossBudget budget) {
        this.budget = budget;
        this.cluster = cluster;
        this.random = random;
    }

    Map<String, Fault> getFaults() {
        return Map.of(
                "empty disk",
                victim -> replaceDisk(victim, SimulatedNode::wipeDisk),
                "old disk",
                this::restoreOldDisk,
                "corrupt disk",
                this::corruptDisk,
                "full disk",
                this::fillDisk,
                "failed sync",
                this::failSyncs,
                "slow disk",
                this::slowDown);
    }

    /** Saves the disk of every node, for a later "old disk". */
    void captureDisks() {
        for (ClusterNode node : cluster.getNodes()) {
            if (!budget.isReserved(node)) {
                images.computeIfAbsent(node.toString(), name -> new ArrayList<>())
                        .add(node.getMachine().captureDisk());
            }
        }
    }

    private @Nullable Runnable restoreOldDisk(ClusterNode victim) {
        List<SimulatedNode.DiskImage> saved = images.get(victim.toString());
        return saved == null
                ? null
                : replaceDisk(victim, machine -> machine.restoreDisk(saved.get(random.nextInt(saved.size()))));
    }

    private @Nullable Runnable replaceDisk(ClusterNode victim, Consumer<SimulatedNode> replacement) {
        if (!budget.canLose(victim)) {
            return null;
        }
        // After a kill, the restart record meets a disk that is not its own.
        if (random.nextBoolean()) {
            victim.getMachine().kill();
        } else {
            victim.getMachine().crash();
        }
        budget.recordLoss(victim);
        replacement.accept(victim.getMachine());
        return victim::start;
    }

    /** The node may stop or go on, but must give no wrong answer. In the end the operator empties its disk. */
    private @Nullable Runnable corruptDisk(ClusterNode victim) {
        if (victim.getRole() != NodeRole.STORAGE || !budget.canLose(victim)) {
            return null;
        }
        SimulatedNode machine = victim.getMachine();
        Runnable repair = breakDisk(victim, () -> {
            machine.kill();
            budget.recordLoss(victim);
            machine.wipeDisk();
        });
        machine.corruptRandomByte();
        if (random.nextBoolean()) {
            machine.kill();
            victim.start();
        }
        return repair;
    }

    private @Nullable Runnable fillDisk(ClusterNode victim) {
        if (victim.getRole() == NodeRole.FRONT || budget.isReserved(victim)) {
            return null;
        }
        victim.getMachine().setDiskFull(true);
        return breakDisk(victim, () -> victim.getMachine().setDiskFull(false));
    }

    private @Nullable Runnable failSyncs(ClusterNode victim) {
        if (victim.getRole() != NodeRole.STORAGE || budget.isReserved(victim)) {
            return null;
        }
        victim.getMachine().setSyncFailing(true);
        return breakDisk(victim, () -> victim.getMachine().setSyncFailing(false));
    }

    private Runnable breakDisk(ClusterNode victim, Runnable repair) {
        budget.reserve(victim);
        victim.getMachine().expectFailure();
        return () -> {
            repair.run();
            budget.release(victim);
            victim.getMachine().forbidFailure();
            victim.start();
        };
    }

    private @Nullable Runnable slowDown(ClusterNode victim) {
        if (victim.getRole() == NodeRole.FRONT) {
            return null;
        }
        victim.getMachine().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(1L << random.nextInt(3, 10)));
        return () -> victim.getMachine().setSyncLatency(Duration.ofNanos(100_000), Duration.ofMillis(2));
    }
}
