package io.stratagraph.raft.host;

import io.stratagraph.raft.core.Message;
import io.stratagraph.raft.host.RaftMethods.Envelope;
import io.stratagraph.runtime.FormatGate;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.Rpc;
import io.stratagraph.runtime.RpcPeer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Sends the messages of all groups of a loop, and tracks what is known about each node. */
final class PeerTransport {
    /** As long as the metadata leader waits before it gives a name to another address. */
    private static final int NAME_HOLD_TICKS = 60;

    private static final class Peer {
        final String name;

        @Nullable
        NodeAddress reportedAddress;

        /** The last result of the address resolver. */
        @Nullable
        NodeAddress resolvedAddress;

        long inboundConnectionId = -1;

        /** While positive, the process at {@code reportedAddress} has recently sent a message. */
        int holdTicks;

        Peer(String name) {
            this.name = name;
        }
    }

    private final Rpc rpc;
    private final FormatGate formatGate;
    private final String nodeName;
    private final NodeAddress address;
    private final Function<String, @Nullable NodeAddress> addressResolver;
    private final Map<String, Peer> peers = new LinkedHashMap<>();

    PeerTransport(
            Rpc rpc, String nodeName, NodeAddress address, Function<String, @Nullable NodeAddress> addressResolver) {
        this.rpc = rpc;
        this.formatGate = rpc.getMembership().getFormatGate();
        this.nodeName = nodeName;
        this.address = address;
        this.addressResolver = addressResolver;
    }

    /** Adds {@code message} to the next frame for {@code receiver}, or drops it if no address is known. */
    void send(String receiver, Message message, int stallTicks) {
        NodeAddress target = getAddress(receiver);
        if (target != null) {
            rpc.send(
                    target,
                    RaftMethods.DELIVER,
                    new Envelope(nodeName, receiver, address, stallTicks, formatGate.getAdmittedVersion(), message));
        }
    }

    /** Records what {@code envelope} says about its sender, and returns false if it is meant for another node, or comes from a second process with the name of a running one. */
    boolean acceptEnvelope(RpcPeer connection, Envelope envelope) {
        if (!envelope.receiver().equals(nodeName)) {
            return false;
        }
        Peer peer = getPeer(envelope.sender());
        if (peer.holdTicks > 0
                && !envelope.senderAddress().equals(peer.reportedAddress)
                && !envelope.senderAddress().equals(addressResolver.apply(peer.name))) {
            return false;
        }
        peer.holdTicks = NAME_HOLD_TICKS;
        peer.reportedAddress = envelope.senderAddress();
        peer.inboundConnectionId = connection.getConnectionId();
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

    /** Returns whether the last message of {@code sender} arrived on {@code connection} too. */
    boolean isKnownConnection(String sender, RpcPeer connection) {
        Peer peer = peers.get(sender);
        return peer != null && peer.inboundConnectionId == connection.getConnectionId();
    }

    void tick() {
        peers.values().forEach(peer -> peer.holdTicks = Math.max(0, peer.holdTicks - 1));
    }

    /** Returns the nodes whose last message arrived on {@code connectionId}. Their processes have probably ended. */
    List<String> onInboundClosed(long connectionId) {
        List<Peer> senders = peers.values().stream()
                .filter(peer -> peer.inboundConnectionId == connectionId)
                .toList();
        senders.forEach(peer -> peer.holdTicks = 0);
        return senders.stream().map(peer -> peer.name).toList();
    }

    /** Passes each node from which a frame is arriving slowly to {@code action}, with its {@link Rpc#getLastSendTimeMicros}. */
    void forEachSenderInTransit(ObjIntConsumer<String> action) {
        for (Peer peer : peers.values()) {
            if (rpc.isRequestInTransit(peer.inboundConnectionId)) {
                action.accept(peer.name, rpc.getLastSendTimeMicros(peer.inboundConnectionId));
            }
        }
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
