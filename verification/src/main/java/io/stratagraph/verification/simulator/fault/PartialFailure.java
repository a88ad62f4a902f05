package io.stratagraph.verification.simulator.fault;

import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One storage node or some of its links fail, while a majority stays reachable by some route. The cluster must serve meanwhile. */
public record PartialFailure(SimulatedCluster cluster, Consumer<String> log) {
    private static final long MAX_PACKET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(450);

    /** Needs a cluster whose nodes are all ready. {@code progressCheck} throws unless the cluster soon serves. */
    public void run(Runnable progressCheck) {
        RandomGenerator random = cluster.getSimulation().getRandom();
        List<ClusterNode> nodes = new ArrayList<>(cluster.getNodes(NodeRole.STORAGE));
        Collections.shuffle(nodes, random);
        ClusterNode peer = nodes.getLast();
        NetworkFaults network = new NetworkFaults(cluster, random);
        Map<String, Fault> faults = new TreeMap<>(network.getFaults());
        faults.putAll(new DiskFaults(cluster, random, new LossBudget(cluster, 0)).getFaults());
        faults.keySet()
                .retainAll(List.of(
                        "isolation within the tier",
                        "inbound partition",
                        "outbound partition",
                        "slow disk",
                        "full disk"));
        faults.put("delayed packets", this::delayPackets);
        faults.put(
                "one-way link",
                victim -> network.blockLinks((source, target) -> source.equals(victim) && target.equals(peer)));
        faults.put("broken link", victim -> blockBothWays(network, victim, peer::equals));
        faults.put(
                "no link to front servers",
                victim -> blockBothWays(network, victim, node -> node.getRole() == NodeRole.FRONT));
        faults.put(
                "no link to index nodes",
                victim -> blockBothWays(network, victim, node -> node.getRole() == NodeRole.INDEX));

        Map.Entry<String, Fault> fault = List.copyOf(faults.entrySet()).get(random.nextInt(faults.size()));
        log.accept("fault: lasting %s at %s, peer=%s".formatted(fault.getKey(), nodes.getFirst(), peer));
        Runnable repair = Objects.requireNonNull(fault.getValue().inject(nodes.getFirst()));
        progressCheck.run();
        log.accept("fault: end of " + fault.getKey());
        repair.run();
    }

    private static Runnable blockBothWays(NetworkFaults network, ClusterNode victim, Predicate<ClusterNode> isPeer) {
        return network.blockLinks((source, target) ->
                source.equals(victim) ? isPeer.test(target) : target.equals(victim) && isPeer.test(source));
    }

    private Runnable delayPackets(ClusterNode victim) {
        Simulation simulation = cluster.getSimulation();
        long delayNanos = simulation.getRandom().nextLong(MAX_PACKET_DELAY_NANOS);
        Cancellable interception = simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed = message.getSource().equals(victim.getMachine())
                    && !message.getTarget().equals(victim.getMachine());
            if (isDelayed) {
                simulation.schedule(delayNanos, message::deliver);
            }
            return isDelayed;
        });
        return interception::cancel;
    }
}
