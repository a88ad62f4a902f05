package io.stratagraph.raft.host;

import io.stratagraph.raft.core.Message;
import io.stratagraph.raft.host.RaftMethods.MessageBatch;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcPeer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects the messages of all groups into one batch per node, and tracks what is known about each node. */
final class PeerTransport {
    private static final class Peer {
        final String name;
        List<Message> outbox = new ArrayList<>();

        @Nullable
        NodeAddress reportedAddress;

        /** The last result of the address resolver. */
        @Nullable
        NodeAddress resolvedAddress;

        long inboundConnectionId = -1;
        int stallTicks;

        Peer(String name) {
            this.name = name;
        }
    }

    private final Rpc rpc;
    private final String nodeName;
    private final NodeAddress address;
    private final Function<String, @Nullable NodeAddress> addressResolver;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private final List<Peer> peersWithMessages = new ArrayList<>();

    PeerTransport(
            Rpc rpc, String nodeName, NodeAddress address, Function<String, @Nullable NodeAddress> addressResolver) {
        this.rpc = rpc;
        this.nodeName = nodeName;
        this.address = address;
        this.addressResolver = addressResolver;
    }

    void enqueue(String receiver, Message message) {
        Peer peer = getPeer(receiver);
        if (peer.outbox.isEmpty()) {
            peersWithMessages.add(peer);
        }
        peer.outbox.add(message);
    }

    /** Sends the enqueued messages. Those for a node without a known address are dropped. */
    void flush(int stallTicks) {
        for (Peer peer : peersWithMessages) {
            NodeAddress target = getAddress(peer.name);
            if (target != null) {
                rpc.send(
                        target,
                        RaftMethods.DELIVER,
                        new MessageBatch(nodeName, peer.name, address, stallTicks, peer.outbox));
            }
            peer.outbox = new ArrayList<>();
        }
        peersWithMessages.clear();
    }

    /** Records what {@code batch} says about its sender, and returns false if it is meant for another node. */
    boolean acceptBatch(RpcPeer connection, MessageBatch batch) {
        if (!batch.receiver().equals(nodeName)) {
            return false;
        }
        Peer peer = getPeer(batch.sender());
        peer.reportedAddress = batch.senderAddress();
        peer.inboundConnectionId = connection.getConnectionId();
        peer.stallTicks = batch.stallTicks();
        return true;
    }

    /**
     * Prefers the address that the node itself reported, since the resolver may be waiting for this very group. A change in the
     * resolver overrides it: a replacement with an empty disk knows no peer to report to.
     */
    @Nullable
    NodeAddress getAddress(String name) {
        Peer peer = getPeer(name);
        NodeAddress resolved = addressResolver.apply(name);
        if (peer.resolvedAddress != null && !peer.resolvedAddress.equals(resolved)) {
            peer.reportedAddress = null;
        }
        peer.resolvedAddress = resolved;
        return peer.reportedAddress != null ? peer.reportedAddress : resolved;
    }

    int getStallTicks(String name) {
        return getPeer(name).stallTicks;
    }

    /** Returns the nodes whose last batch arrived on {@code connectionId}. */
    List<String> findSenders(long connectionId) {
        return peers.values().stream()
                .filter(peer -> peer.inboundConnectionId == connectionId)
                .map(peer -> peer.name)
                .toList();
    }

    /** Forgets that nodes reported {@code closedAddress}, since they may return at another one. */
    void onOutboundClosed(NodeAddress closedAddress) {
        for (Peer peer : peers.values()) {
            if (closedAddress.equals(peer.reportedAddress) && addressResolver.apply(peer.name) != null) {
                peer.reportedAddress = null;
            }
        }
    }

    private Peer getPeer(String name) {
        return peers.computeIfAbsent(name, Peer::new);
    }
}
