package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Holds back the first map of a front server until other storage nodes have had a chance to object. The majority that offers it may
 * have been decommissioned while it was cut off or paused, which only the stored maps of the remaining nodes show.
 */
final class FirstMapCheck {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Bounds the maps that a starting front server fetches in a large cluster. */
    private static final int MAX_OTHER_NODE_COUNT = 6;

    private final Rpc rpc;
    private final ClusterView view;
    private boolean isStarted;
    private boolean isFinished;

    FirstMapCheck(Rpc rpc, ClusterView view) {
        this.rpc = rpc;
        this.view = view;
    }

    /** Starts the check at the first call, and returns whether it has ended. The view then ignores the nodes that it has found decommissioned. */
    boolean pollCheck(ClusterMap offeredMap) {
        if (!isStarted) {
            isStarted = true;
            Futures.collectAll(listAddresses(offeredMap).stream()
                            .map(this::fetchStoredMap)
                            .toList())
                    .thenAccept(storedMaps -> {
                        storedMaps.stream()
                                .filter(stored -> hasDecommissionedVoter(offeredMap, stored))
                                .reduce(ClusterMap::chooseNewer)
                                .ifPresent(this::followStoredMap);
                        isFinished = true;
                    });
        }
        return isFinished;
    }

    private Set<NodeAddress> listAddresses(ClusterMap offeredMap) {
        List<String> voters = offeredMap.metadata().replicas();
        List<NodeInfo> nodes = offeredMap.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> offeredMap.findDecommissionState(node.name()) == null)
                .toList();
        Set<NodeAddress> addresses = new LinkedHashSet<>();
        nodes.stream().filter(node -> voters.contains(node.name())).forEach(node -> addresses.add(node.address()));
        nodes.stream()
                .filter(node -> !voters.contains(node.name()))
                .limit(MAX_OTHER_NODE_COUNT)
                .forEach(node -> addresses.add(node.address()));
        return addresses;
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<ClusterMap> fetchStoredMap(NodeAddress address) {
        return rpc.call(address, RecoveryMethods.GET_STORED_MAP, null, CALL_TIMEOUT_NANOS)
                .exceptionally(_ -> ClusterMap.EMPTY);
    }

    private static boolean hasDecommissionedVoter(ClusterMap offeredMap, ClusterMap stored) {
        return stored.isPlaced()
                && stored.clusterId().equals(offeredMap.clusterId())
                && offeredMap.metadata().replicas().stream()
                        .anyMatch(name -> stored.listDecommissionedNames().contains(name)
                                && !offeredMap.listDecommissionedNames().contains(name));
    }

    private void followStoredMap(ClusterMap stored) {
        DecommissionedNodes.NameList list = DecommissionedNodes.NameList.of(stored);
        view.ignoreDecommissionedNodes(list);
        view.addReplicaHints(list.voters());
    }
}
