package io.stratagraph.protocol.cluster;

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
    private final NodeRuntime runtime;
    private List<String> names = List.of();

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

    void update(ClusterMap map) {
        names = map.listExpelledNames();
    }

    boolean contains(String name) {
        return names.contains(name);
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
