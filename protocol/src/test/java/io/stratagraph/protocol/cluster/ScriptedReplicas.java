package io.stratagraph.protocol.cluster;

import io.stratagraph.model.SlotTable;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** A front server's view of three simulated nodes, which hold one partition and serve only probes and what a test registers. */
final class ScriptedReplicas {
    static final List<String> NAMES = List.of("a", "b", "c");
    static final ClusterMap MAP = ClusterMap.EMPTY
            .withSlots(SlotTable.divideEvenly(1))
            .withPlacements(
                    ClusterMap.EMPTY.metadata(),
                    List.of(new PartitionPlacement(0, NAMES, NAMES, List.of())),
                    List.of());

    final Simulation simulation = new Simulation(1);
    final SimulatedNode front;
    final NodeRuntime runtime;
    final ClusterView view;
    private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
    private final Map<String, Rpc> endpoints = new LinkedHashMap<>();

    ScriptedReplicas() {
        Map<String, NodeAddress> voters = new LinkedHashMap<>();
        for (String name : NAMES) {
            nodes.put(name, simulation.addNode(name));
            voters.put(name, nodes.get(name).getAddress());
            endpoints.put(name, nodes.get(name).start().getRpc());
        }
        registerHandler(RoutingMethods.PROBE, (_, _) -> CompletableFuture.completedFuture(0));
        front = simulation.addNode("front");
        runtime = front.start();
        view = new ClusterView(
                runtime,
                new NodeConfig(
                        new NodeInfo("front", NodeRole.FRONT, front.getAddress(), front.getAddress(), ""),
                        voters,
                        ClusterShape.of(3, 1, 3),
                        0));
        view.getRouter().update(MAP);
    }

    /** Serves {@code method} on every node. {@code handler} gets the node's name and the request. */
    <Q, R> void registerHandler(RpcMethod<Q, R> method, BiFunction<String, Q, CompletableFuture<R>> handler) {
        endpoints.forEach((name, rpc) -> rpc.register(method, (_, request) -> handler.apply(name, request)));
    }

    SimulatedNode getNode(String name) {
        return nodes.get(name);
    }

    <T> T callAndWait(Supplier<CompletableFuture<T>> call) {
        return simulation.await(Futures.callOnLoop(runtime.getLoop(), call));
    }
}
