package io.stratagraph.protocol.cluster;

import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.work.WorkClass;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Probes the nodes with which a storage node shares a partition, so that placement rests on several views of each node.
 * A replica of the metadata partition probes all storage and index nodes. So does a front server, for the status alone.
 */
public final class PeerMonitor implements AutoCloseable {
    /** Between storage nodes, whose round trips decide who may lead. Other links get one probe per second. */
    private static final int TICKS_PER_SECOND = 4;

    private static final int SAMPLE_COUNT = 2 * TICKS_PER_SECOND;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final class Link {
        final long[] roundTripsMillis = new long[SAMPLE_COUNT];
        int nextSampleIndex;
        int failedTickCount;

        /** The second longest round trip ignores one short pause, and shows a process that is paused most of the time. */
        PeerLink describe(String name) {
            long[] sorted = Arrays.stream(roundTripsMillis).sorted().toArray();
            return new PeerLink(name, sorted[SAMPLE_COUNT - 2], Math.ceilDiv(failedTickCount, TICKS_PER_SECOND));
        }
    }

    private final NodeRuntime runtime;
    private final ClusterView view;
    private final Map<String, Link> links = new TreeMap<>();
    private final Cancellable timer;
    private long tickCount;

    public PeerMonitor(NodeRuntime runtime, ClusterView view) {
        this.runtime = runtime;
        this.view = view;
        this.timer =
                runtime.getLoop().scheduleRepeating(TimeUnit.SECONDS.toNanos(1) / TICKS_PER_SECOND, this::probePeers);
    }

    public List<PeerLink> getLinks() {
        return links.entrySet().stream()
                .map(entry -> entry.getValue().describe(entry.getKey()))
                .toList();
    }

    public List<PeerLink> getFailingLinks() {
        return getLinks().stream().filter(link -> !link.isWorking()).toList();
    }

    @Override
    public void close() {
        timer.cancel();
    }

    private void probePeers() {
        ClusterMap map = view.getMap();
        String ownName = view.getConfig().name();
        boolean probesAll = isFront() || map.metadata().replicas().contains(ownName);
        Set<String> replicaNames = map.findPlacements(ownName).stream()
                .flatMap(placement -> placement.replicas().stream())
                .collect(Collectors.toSet());
        List<NodeInfo> peers = map.nodes().stream()
                .filter(node -> node.role() != NodeRole.FRONT && !node.name().equals(ownName))
                .filter(node -> probesAll || replicaNames.contains(node.name()))
                .toList();
        links.keySet().retainAll(peers.stream().map(NodeInfo::name).collect(Collectors.toSet()));
        tickCount++;
        for (NodeInfo peer : peers) {
            int periodTicks = peer.role() == NodeRole.STORAGE && !isFront() ? 1 : TICKS_PER_SECOND;
            if (tickCount % periodTicks == 0) {
                probePeer(peer, periodTicks);
            }
        }
    }

    private boolean isFront() {
        return view.getConfig().node().role() == NodeRole.FRONT;
    }

    @SuppressWarnings("NullAway") // null is the only value of Void.
    private void probePeer(NodeInfo peer, int periodTicks) {
        long startNanos = runtime.getLoop().getNanos();
        // A front server has only a data connection to most nodes.
        WorkClass workClass = isFront() ? WorkClass.COMMIT : WorkClass.CONSENSUS;
        runtime.getRpc()
                .call(peer.address(), MetadataProtocol.PROBE_NODE.withWorkClass(workClass), null, TIMEOUT_NANOS)
                .whenComplete((respondingName, _) -> {
                    Link link = links.computeIfAbsent(peer.name(), _ -> new Link());
                    if (peer.name().equals(respondingName)) {
                        link.roundTripsMillis[link.nextSampleIndex] =
                                TimeUnit.NANOSECONDS.toMillis(runtime.getLoop().getNanos() - startNanos);
                        link.nextSampleIndex = (link.nextSampleIndex + 1) % SAMPLE_COUNT;
                        link.failedTickCount = 0;
                    } else {
                        link.failedTickCount += periodTicks;
                    }
                });
    }
}
