package io.stratagraph.protocol.cluster;

import io.stratagraph.model.ClusterId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.Rpc;
import java.util.List;

/**
 * The nodes that the cluster has declared lost or removed. If they were a majority of the metadata partition and start again,
 * they elect a leader of the abandoned history. So nothing that they say is used, and they are told to exit.
 */
final class ExpelledNodes {
    /** The names apply only in {@code clusterId}, because a front server's directory may be reused for another cluster. */
    record NameList(ClusterId clusterId, List<String> names) {
        static final NameList EMPTY = new NameList(ClusterId.UNASSIGNED, List.of());

        static NameList of(ClusterMap map) {
            List<String> names = map.listExpelledNames();
            return names.isEmpty() ? EMPTY : new NameList(map.clusterId(), names);
        }
    }

    private final NodeRuntime runtime;
    private NameList list = NameList.EMPTY;

    ExpelledNodes(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    void registerHandler(String ownName) {
        runtime.getRpc().registerOneWay(RecoveryMethods.EXPEL_NODE, (_, name) -> {
            if (name.equals(ownName)
                    && runtime.getRpc().getMembership().getClusterId().isAssigned()) {
                runtime.failNode(Decommission.describeRefusal(name), null);
            }
        });
    }

    void update(NameList newList) {
        list = newList;
    }

    boolean contains(String name) {
        return list.names().contains(name)
                && list.clusterId().equals(runtime.getRpc().getMembership().getClusterId());
    }

    /** Tells the process at {@code address} to exit if it is the node {@code name}, and that is expelled. */
    void notifyIfExpelled(String name, NodeAddress address) {
        Rpc rpc = runtime.getRpc();
        if (contains(name)
                && rpc.getMembership().getFormatGate().getAdmittedVersion()
                        >= FeatureVersion.SEARCH_VALIDATION.getNumber()) {
            rpc.send(address, RecoveryMethods.EXPEL_NODE, name);
        }
    }
}
