package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PeerLink;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Probes the nodes with which a storage node shares a partition, so that placement rests on several views of each node.
 * A replica of the metadata partition probes all storage and index nodes.
 */
public final class PeerMonitor implements AutoCloseable {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final Map<String, PeerLink> links = new TreeMap<>();
    private final Cancellable timer;

    public PeerMonitor(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
        this.timer = runtime.getLoop().scheduleRepeating(INTERVAL_NANOS, this::probePeers);
    }

    public List<PeerLink> getLinks() {
        return List.copyOf(links.values());
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private void probePeers() {
        ClusterMap map = view.getMap();
        String ownName = view.getConfig().name();
        boolean probesAll = map.metadata().replicas().contains(ownName);
        Set<String> replicaNames = map.findPlacements(ownName).stream()
                .flatMap(placement -> placement.replicas().stream())
                .collect(Collectors.toSet());
        List<NodeInfo> peers = map.nodes().stream()
                .filter(node -> node.role() != NodeRole.FRONT && !node.name().equals(ownName))
                .filter(node -> probesAll || replicaNames.contains(node.name()))
                .toList();
        links.keySet().retainAll(peers.stream().map(NodeInfo::name).collect(Collectors.toSet()));
        peers.forEach(this::probePeer);
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private void probePeer(NodeInfo peer) {
        String name = peer.name();
        long startNanos = runtime.getLoop().getNanos();
        runtime.getRpc()
                .call(peer.address(), MetadataProtocol.PROBE_NODE, null, TIMEOUT_NANOS)
                .whenComplete((respondingName, _) -> {
                    PeerLink previous = links.getOrDefault(name, new PeerLink(name, 0, 0));
                    long elapsedMillis =
                            TimeUnit.NANOSECONDS.toMillis(runtime.getLoop().getNanos() - startNanos);
                    links.put(
                            name,
                            name.equals(respondingName)
                                    ? new PeerLink(name, elapsedMillis, 0)
                                    : new PeerLink(name, previous.roundTripMillis(), previous.failureCount() + 1));
                });
    }
}
