package io.stratagraph.runtime;

import io.stratagraph.model.ClusterId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which an RPC endpoint belongs. A connection opens only between endpoints with equal ids, so an endpoint
 * without an id reaches only others without one. Thread-safe, and performs no I/O.
 */
public final class ClusterMembership {
    /** A peer that was refused because of its {@code clusterId}. {@code address} is null for an inbound connection. */
    public record RefusedPeer(@Nullable NodeAddress address, ClusterId clusterId) {}

    private final CompletableFuture<ClusterId> clusterId = new CompletableFuture<>();
    private final List<Consumer<RefusedPeer>> refusalListeners = new CopyOnWriteArrayList<>();
    private final FormatGate formatGate = new FormatGate();

    public FormatGate getFormatGate() {
        return formatGate;
    }

    public ClusterId getClusterId() {
        return clusterId.getNow(ClusterId.UNASSIGNED);
    }

    /** Sets the id unless one is set, and returns whether the endpoint now has {@code id}. Open connections stay open. */
    public boolean joinCluster(ClusterId id) {
        if (id.isAssigned()) {
            clusterId.complete(id);
        }
        return id.equals(getClusterId());
    }

    /** Calls {@code listener} on {@code loop} once, as soon as the endpoint has an id. */
    public void addJoinListener(EventLoop loop, Consumer<ClusterId> listener) {
        clusterId.thenAcceptAsync(listener, loop);
    }

    /** Calls {@code listener} on {@code loop} for each refused peer that has an id. */
    public void addRefusalListener(EventLoop loop, Consumer<RefusedPeer> listener) {
        refusalListeners.add(peer -> loop.execute(() -> listener.accept(peer)));
    }

    /** Returns whether a connection with an authenticated peer may open. */
    public boolean admitPeer(@Nullable NodeAddress address, ClusterId peerClusterId) {
        if (peerClusterId.equals(getClusterId())) {
            return true;
        }
        if (peerClusterId.isAssigned()) {
            RefusedPeer peer = new RefusedPeer(address, peerClusterId);
            refusalListeners.forEach(listener -> listener.accept(peer));
        }
        return false;
    }
}
