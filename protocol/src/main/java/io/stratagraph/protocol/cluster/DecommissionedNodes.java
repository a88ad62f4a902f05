package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ClusterId;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampRequest;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The nodes that the cluster has declared lost or removed. If they were a majority of the metadata partition and start again,
 * they elect a leader of the abandoned history. So nothing that they say is used, and they are told to exit.
 *
 * <p>A decommission is undone if all storage disks return to copies from before it. A front server or index node outlives that,
 * so it compares its list with the stored maps of the remaining voters first. So does a storage node, whose disk may have been left out.
 */
final class DecommissionedNodes {
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * The names apply only in {@code clusterId}, because a front server's directory may be reused for another cluster.
     *
     * @param voters the replicas of the metadata partition that have the history in which the names are decommissioned
     */
    record NameList(ClusterId clusterId, List<String> names, List<NodeInfo> voters) {
        static final NameList EMPTY = new NameList(ClusterId.UNASSIGNED, List.of(), List.of());

        static NameList of(ClusterMap map) {
            List<String> names = map.listDecommissionedNames();
            return names.isEmpty() ? EMPTY : new NameList(map.clusterId(), names, listVoters(map));
        }
    }

    /** A process that may be the node {@code name}. */
    record Target(String name, NodeAddress address) {}

    private final NodeRuntime runtime;
    private final ClusterView view;
    private NameList list = NameList.EMPTY;

    /** The names of {@code list} that the stored maps dispute, in the last comparison that any voter responded to. */
    private List<String> disputedNames = List.of();

    /** Whether all voters responded to that comparison. One that is silent or has no map may still have the later history. */
    private boolean isDisputeUnanimous;

    private boolean isComparing;

    /** The recovery epoch of the map that {@code list} is from. On a storage node, that map counts as a stored one. */
    private long listEpoch;

    DecommissionedNodes(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
    }

    private static List<NodeInfo> listVoters(ClusterMap map) {
        List<String> decommissionedNames = map.listDecommissionedNames();
        return map.nodes().stream()
                .filter(node ->
                        map.metadata().replicas().contains(node.name()) && !decommissionedNames.contains(node.name()))
                .toList();
    }

    void registerHandler(String ownName) {
        runtime.getRpc().registerOneWay(RecoveryMethods.REPORT_DECOMMISSION, (_, name) -> {
            if (name.equals(ownName)
                    && runtime.getRpc().getMembership().getClusterId().isAssigned()) {
                runtime.failNode(Decommission.describeRefusal(name), null);
            }
        });
    }

    void update(ClusterMap map) {
        update(NameList.of(map));
        listEpoch = map.recovery().epoch();
    }

    void update(NameList newList) {
        list = newList;
        clearDispute();
    }

    /** A confirmed leader overrules the stored maps, which may merely have lagged behind its log. */
    void clearDispute() {
        disputedNames = List.of();
    }

    boolean hasDispute() {
        return !disputedNames.isEmpty();
    }

    boolean contains(String name) {
        return list.names().contains(name) && isOwnCluster() && !(isDisputeUnanimous && disputedNames.contains(name));
    }

    /** Until this holds, a call to the listed voters could make the node join their cluster, and not that of {@code --metadata}. */
    private boolean isOwnCluster() {
        return list.clusterId().equals(runtime.getRpc().getMembership().getClusterId());
    }

    /** Tells those of {@code targets} that are decommissioned to exit, unless their decommission may have been undone. */
    void notifyDecommissioned(List<Target> targets) {
        List<NodeInfo> otherVoters = list.voters().stream()
                .filter(voter -> !voter.name().equals(view.getConfig().name()))
                .toList();
        if (isStorageNode() && otherVoters.isEmpty()) {
            targets.forEach(this::notifyIfDecommissioned);
        } else if (!isComparing && !list.names().isEmpty() && isOwnCluster()) {
            isComparing = true;
            NameList compared = list;
            // Old disks have a leader only once all of their voters run, so the maps are fetched afterwards.
            Futures.collectAll(targets.stream()
                            .filter(target -> contains(target.name()))
                            .map(this::fetchIsLeader)
                            .toList())
                    .thenAccept(leaderFlags -> Futures.collectAll(otherVoters.stream()
                                    .map(this::fetchStoredMap)
                                    .toList())
                            .thenAccept(maps -> {
                                isComparing = false;
                                if (list.equals(compared)) {
                                    applyStoredMaps(maps, targets, leaderFlags.contains(true));
                                }
                            }));
        }
    }

    /** Without any map, only {@code targets} that have a leader must exit, since they could serve a new front server. */
    private void applyStoredMaps(List<ClusterMap> responses, List<Target> targets, boolean hasDecommissionedLeader) {
        List<ClusterMap> maps = responses.stream()
                .filter(map -> map.isPlaced() && map.clusterId().equals(list.clusterId()))
                .toList();
        if (maps.isEmpty()) {
            if (hasDecommissionedLeader) {
                targets.forEach(this::notifyIfDecommissioned);
            }
            return;
        }
        disputedNames =
                list.names().stream().filter(name -> isDisputed(name, maps)).toList();
        // A storage node would delete its replicas, which one voter with an empty or old disk must not cause.
        isDisputeUnanimous = maps.size() == responses.size() && (!isStorageNode() || maps.size() > 1);
        if (!view.getMap().isPlaced() || (isDisputeUnanimous && hasDispute())) {
            // The configured voters may be gone, and give no hints to a view whose map has a higher version.
            maps.forEach(map -> view.addReplicaHints(listVoters(map)));
        }
        targets.stream()
                .filter(target -> !disputedNames.contains(target.name()))
                .forEach(this::notifyIfDecommissioned);
    }

    /** Returns whether all {@code maps}, or those of a majority of the voters, are of a later epoch than every map that decommissions {@code name}. */
    private boolean isDisputed(String name, List<ClusterMap> maps) {
        long lastEpoch = maps.stream()
                .filter(map -> map.listDecommissionedNames().contains(name))
                .mapToLong(map -> map.recovery().epoch())
                .reduce(isStorageNode() ? listEpoch : Long.MIN_VALUE, Math::max);
        long laterCount =
                maps.stream().filter(map -> map.recovery().epoch() > lastEpoch).count();
        return laterCount == maps.size() || laterCount > list.voters().size() / 2;
    }

    private boolean isStorageNode() {
        return view.getConfig().node().role() == NodeRole.STORAGE;
    }

    private CompletableFuture<Boolean> fetchIsLeader(Target target) {
        TimestampRequest request = new TimestampRequest(0, 0, Recovery.FIRST_EPOCH);
        return runtime.getRpc()
                .call(target.address(), MetadataProtocol.GET_TIMESTAMP, request, CALL_TIMEOUT_NANOS)
                .handle((response, error) -> error == null && response.grant() != null);
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private CompletableFuture<ClusterMap> fetchStoredMap(NodeInfo voter) {
        NodeAddress address = Objects.requireNonNullElse(view.findAddress(voter.name()), voter.address());
        return runtime.getRpc()
                .call(address, RecoveryMethods.GET_STORED_MAP, null, CALL_TIMEOUT_NANOS)
                .exceptionally(_ -> ClusterMap.EMPTY);
    }

    private void notifyIfDecommissioned(Target target) {
        if (contains(target.name())) {
            runtime.getRpc().send(target.address(), RecoveryMethods.REPORT_DECOMMISSION, target.name());
        }
    }
}
