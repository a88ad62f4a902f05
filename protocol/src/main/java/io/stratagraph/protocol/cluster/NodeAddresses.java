package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.NodeAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Where one view reaches each node. Performs no I/O. */
final class NodeAddresses {
    private final String ownName;
    private final Map<String, NodeAddress> addresses;

    /** Until a map lists a node, either its configured address or a hinted one may be outdated, so they are tried in turn. */
    private final Map<String, SequencedSet<NodeAddress>> alternatives = new HashMap<>();

    NodeAddresses(NodeConfig config) {
        ownName = config.name();
        addresses = new HashMap<>(config.metadataVoters());
        addresses.put(ownName, config.address());
    }

    @Nullable
    NodeAddress find(String name) {
        return addresses.get(name);
    }

    void forEach(BiConsumer<String, NodeAddress> action) {
        addresses.forEach(action);
    }

    /** Takes an address from a source that may be newer or older than {@code map}, whose address stays an alternative. */
    void addHint(NodeInfo node, ClusterMap map) {
        NodeInfo registered = map.findNode(node.name());
        if (registered == null) {
            addAlternative(node);
        } else if (!registered.address().equals(node.address())) {
            setAddress(node);
            addAlternative(registered);
        }
    }

    void addAlternative(NodeInfo node) {
        NodeAddress current = addresses.putIfAbsent(node.name(), node.address());
        if (current != null && !current.equals(node.address()) && !node.name().equals(ownName)) {
            alternatives
                    .computeIfAbsent(node.name(), _ -> new LinkedHashSet<>())
                    .add(node.address());
        }
    }

    /** Moves on to the node's next address, unless a concurrent call has done so. */
    void reportFailure(String name, NodeAddress address) {
        SequencedSet<NodeAddress> others = alternatives.get(name);
        if (others != null && address.equals(find(name))) {
            others.addLast(address);
            addresses.put(name, others.removeFirst());
        }
    }

    /**
     * The nodes of {@code reachedAddresses} have just responded there, and keep those addresses until their entry in the map changes: if the voters have moved, they can register only through these addresses.
     */
    void update(ClusterMap previousMap, ClusterMap map, Map<String, NodeAddress> reachedAddresses) {
        alternatives.clear();
        for (NodeInfo node : map.nodes()) {
            NodeInfo previous = previousMap.findNode(node.name());
            NodeAddress reachedAddress = reachedAddresses.get(node.name());
            boolean hasMoved = previous != null && !previous.address().equals(node.address());
            if (!hasMoved && reachedAddress != null && !node.name().equals(ownName)) {
                addresses.put(node.name(), reachedAddress);
            } else if (previous == null || hasMoved) {
                setAddress(node);
            } else {
                // The current address may be that of an outdated hint.
                addAlternative(node);
            }
        }
    }

    /** This node's own address is the configured one, also while the map still has its predecessor's. */
    private void setAddress(NodeInfo node) {
        if (!node.name().equals(ownName)) {
            addresses.put(node.name(), node.address());
        }
    }
}
