package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNetwork;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/** Partitions, and the loss, duplication, reordering and delay of messages. */
record NetworkFaults(SimulatedCluster cluster, RandomGenerator random) {
    Map<String, Fault> getFaults() {
        return Map.of(
                "isolation",
                victim -> blockLinks((source, target) -> source.equals(victim) != target.equals(victim)),
                "isolation within the tier",
                this::isolateWithinTier,
                "outbound partition",
                victim -> blockLinks((source, target) -> source.equals(victim)),
                "inbound partition",
                victim -> blockLinks((source, target) -> target.equals(victim)),
                "two-sided partition",
                this::splitNetwork,
                "random links",
                victim -> blockLinks((source, target) -> random.nextInt(5) == 0),
                "connection reset",
                this::resetConnections,
                "lost decisions",
                this::loseDecisions,
                "lossy network",
                victim -> degradeLinks(),
                "held messages",
                this::holdMessages);
    }

    /** Clients still reach the victim, so a deposed leader keeps getting requests. */
    private Runnable isolateWithinTier(ClusterNode victim) {
        return blockLinks((source, target) ->
                source.getRole() == target.getRole() && source.equals(victim) != target.equals(victim));
    }

    private Runnable splitNetwork(ClusterNode victim) {
        List<ClusterNode> side = cluster.getNodes().stream()
                .filter(node -> node.equals(victim) || random.nextInt(3) == 0)
                .toList();
        return blockLinks((source, target) -> side.contains(source) != side.contains(target));
    }

    Runnable blockLinks(BiPredicate<ClusterNode, ClusterNode> isBlocked) {
        List<Runnable> repairs = new ArrayList<>();
        for (ClusterNode source : cluster.getNodes()) {
            for (ClusterNode target : cluster.getNodes()) {
                if (!source.equals(target) && isBlocked.test(source, target)) {
                    getNetwork().block(source.getMachine(), target.getMachine());
                    repairs.add(() -> getNetwork().unblock(source.getMachine(), target.getMachine()));
                }
            }
        }
        return () -> repairs.forEach(Runnable::run);
    }

    /** Keeps the victim's transactions prepared while everything else, outcome collection included, goes on. */
    private Runnable loseDecisions(ClusterNode victim) {
        SimulatedNode machine = victim.getMachine();
        Cancellable interception = getNetwork().addInterceptor(message -> {
            RpcMethod<?, ?> method = message.getMethod();
            boolean carriesDecision = message.isRequest()
                    ? method.equals(TransactionMethods.RESOLVE)
                            || method.equals(TransactionMethods.RESOLVE_WITH_INTENTS)
                    : method.equals(TransactionMethods.FENCE);
            return carriesDecision && message.getTarget().equals(machine);
        });
        return interception::cancel;
    }

    private Runnable resetConnections(ClusterNode victim) {
        victim.getMachine().resetConnections();
        return () -> {};
    }

    private Runnable degradeLinks() {
        getNetwork()
                .setConditions(NetworkConditions.RELIABLE
                        .withLatency(Duration.ofNanos(50_000), Duration.ofMillis(1L << random.nextInt(6)))
                        .withFaults(
                                random.nextBoolean() ? random.nextDouble(0.2) : 0,
                                random.nextDouble(0.3),
                                random.nextDouble(0.3))
                        .withMaxReorderDelay(Duration.ofMillis(1L << random.nextInt(2, 12))));
        return () -> getNetwork().setConditions(NetworkConditions.RELIABLE);
    }

    /** Holds a random subset of the victim's kinds of message, and later delivers them in random order. */
    private Runnable holdMessages(ClusterNode victim) {
        SimulatedNode machine = victim.getMachine();
        Map<List<Object>, Boolean> isHeldByKind = new HashMap<>();
        List<SimulatedMessage> held = new ArrayList<>();
        Cancellable interception = getNetwork().addInterceptor(message -> {
            boolean isOutbound = message.getSource().equals(machine);
            if (!isOutbound && !message.getTarget().equals(machine)) {
                return false;
            }
            List<Object> kind = List.of(message.getMethod().id(), message.isRequest(), isOutbound);
            return isHeldByKind.computeIfAbsent(kind, ignored -> random.nextInt(4) == 0) && held.add(message);
        });
        return () -> {
            interception.cancel();
            Collections.shuffle(held, random);
            held.forEach(SimulatedMessage::deliver);
        };
    }

    private SimulatedNetwork getNetwork() {
        return cluster.getSimulation().getNetwork();
    }
}
