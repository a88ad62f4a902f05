package io.stratagraph.runtime;

import io.stratagraph.model.ClusterId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to which an RPC endpoint belongs. A connection opens only between endpoints with equal ids, so an endpoint
 * without an id reaches only others without one. Performs no I/O.
 */
public final class ClusterMembership {
    /** A peer that was refused because of its {@code clusterId}. {@code address} is null for an inbound connection. */
    public record RefusedPeer(@Nullable NodeAddress address, ClusterId clusterId) {}

    private final EventLoop loop;
    private final CompletableFuture<ClusterId> clusterId = new CompletableFuture<>();
    private final List<Consumer<RefusedPeer>> refusalListeners = new ArrayList<>();

    public ClusterMembership(EventLoop loop) {
        this.loop = loop;
    }

    /** Thread-safe. */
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

    /** Calls {@code listener} once, as soon as the endpoint has an id. */
    public void addJoinListener(Consumer<ClusterId> listener) {
        clusterId.thenAccept(listener);
    }

    /** Calls {@code listener} on the loop for each refused peer that has an id. */
    public void addRefusalListener(Consumer<RefusedPeer> listener) {
        refusalListeners.add(listener);
    }

    /** Returns whether a connection with an authenticated peer may open. Thread-safe. */
    public boolean admitPeer(@Nullable NodeAddress address, ClusterId peerClusterId) {
        if (peerClusterId.equals(getClusterId())) {
            return true;
        }
        if (peerClusterId.isAssigned()) {
            RefusedPeer peer = new RefusedPeer(address, peerClusterId);
            loop.execute(() -> refusalListeners.forEach(listener -> listener.accept(peer)));
        }
        return false;
    }
}
