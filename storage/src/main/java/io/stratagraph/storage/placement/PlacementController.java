package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.protocol.cluster.PeerLink;
import io.stratagraph.protocol.cluster.Placement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the heartbeats that one metadata leader receives into changes of the cluster map. Performs no I/O.
 *
 * <p>Silence is counted in ticks, not on the clock, so a pause or a clock jump of the leader fails no node. A report
 * ends a move only if it was made under the placement's current form, so a delayed one never deletes a replica.
 */
public final class PlacementController {
    public static final Duration TICK = Duration.ofMillis(250);

    /** Request rates are averaged over this many ticks, and leaders move by load at most once in that time. */
    private static final int LOAD_WINDOW_TICKS = 120;

    /** A map counts as stable once it is unchanged for this fraction of the rebuild delay. */
    private static final int STABLE_PERIODS_PER_REBUILD_DELAY = 4;

    /** An index replica that is further behind does not yet replace another. */
    private static final long MAX_SETTLED_INDEX_LAG = 100_000;

    /** Longer than a storage node's warm-up, which continues after the node is ready. */
    private static final long MAX_START_MILLIS = Duration.ofMinutes(5).toMillis();

    private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);

    /** {@code upTick <= tick}: since then, the node has not been down. */
    private record ReceivedHeartbeat(Heartbeat heartbeat, long tick, long upTick) {}

    private final long rebuildDelayMillis;
    private final Map<String, ReceivedHeartbeat> heartbeats = new HashMap<>();
    private final Map<Integer, Double> requestRates = new HashMap<>();
    private final SlowNodeDetector slowNodeDetector = new SlowNodeDetector();

    /** The last tick in which at least half of a node's observers reached it. */
    private final Map<String, Long> reachedTicks = new HashMap<>();

    /** The last tick in which a node had opened no partition yet, for the nodes that have led none since. */
    private final Map<String, Long> startTicks = new HashMap<>();

    private Set<String> failedNodes = Set.of();

    /** Maps each current placement to the first map version in which this controller saw it. */
    private Map<Placement, Long> placementVersions = new HashMap<>();

    private long trackedVersion;
    private long trackedVersionTick;
    private long tickCount;
    private Predicate<ClusterMap> splitDueTest = _ -> false;
    private boolean isSplitDue;

    /** The health for which the map of {@code trackedVersion} needed no change. */
    private @Nullable ClusterHealth idleHealth;

    public PlacementController(Duration rebuildDelay) {
        this.rebuildDelayMillis = Math.max(rebuildDelay.toMillis(), NodeReport.DOWN_MILLIS);
    }

    public void recordHeartbeat(Heartbeat heartbeat) {
        ReceivedHeartbeat previous = heartbeats.get(heartbeat.node().name());
        long upTick = previous != null && createReport(heartbeat.node()).isUp() ? previous.upTick() : tickCount;
        heartbeats.put(heartbeat.node().name(), new ReceivedHeartbeat(heartbeat, tickCount, upTick));
        NodeStatus status = heartbeat.status();
        if (status.replicas().stream().anyMatch(NodeStatus.Replica::leader)) {
            startTicks.remove(heartbeat.node().name());
        } else if (status.problems().isEmpty()
                && status.replicas().stream()
                        .allMatch(replica -> replica.partition() == ClusterMap.METADATA_PARTITION)) {
            // A stalled loop reports no replica either, but a problem.
            startTicks.put(heartbeat.node().name(), tickCount);
        }
    }

    /** Under a map that passes {@code test}, replicas are not moved to even out their counts. */
    public void setSplitDueTest(Predicate<ClusterMap> test) {
        splitDueTest = test;
    }

    /** Returns the status in the last heartbeat of {@code nodeName}, however old, or null. */
    public @Nullable NodeStatus findStatus(String nodeName) {
        ReceivedHeartbeat received = heartbeats.get(nodeName);
        return received == null ? null : received.heartbeat().status();
    }

    public NodeReport createReport(NodeInfo node) {
        ReceivedHeartbeat received = heartbeats.get(node.name());
        return received == null
                ? new NodeReport(node, getMillisSince(0), 0, null)
                : new NodeReport(
                        node, getMillisSince(received.tick()), getMillisSince(received.upTick()), received.heartbeat());
    }

    /** Advances time by one {@link #TICK} and returns the map that should follow {@code map}, or {@code map} itself. */
    public ClusterMap tick(ClusterMap map) {
        tickCount++;
        if (!map.isPlaced() || !map.recovery().isMapConfirmed()) {
            return map;
        }
        trackPlacements(map);
        List<NodeReport> reports = map.nodes().stream().map(this::createReport).toList();
        Map<String, Map<String, PeerLink>> links = ClusterStatus.groupLinksByPeer(reports.stream()
                .filter(report -> report.node().role() == NodeRole.STORAGE)
                .toList());
        links.forEach((name, observed) -> recordReachability(name, observed.values()));
        Map<String, SlowNodeDetector.Sample> samples = collectSamples(reports, links);
        samples.keySet().removeIf(name -> isStarting(name) && !map.slowNodes().contains(name));
        List<String> slowNodes = slowNodeDetector.updateSlowNodes(map, samples);
        if (!slowNodes.equals(map.slowNodes())) {
            return map.withSlowNodes(slowNodes);
        }
        ClusterHealth health = assessHealth(map);
        failedNodes = health.failedNodes();
        ClusterMap resharded = ShardPlanner.planNextMap(
                map,
                health,
                getMillisSince(trackedVersionTick) >= rebuildDelayMillis / STABLE_PERIODS_PER_REBUILD_DELAY,
                name -> hasReportedUnder(name, map));
        if (!resharded.standbyShards().equals(map.standbyShards())) {
            return resharded;
        }
        IntToDoubleFunction rates =
                tickCount % LOAD_WINDOW_TICKS == 0 ? partition -> requestRates.getOrDefault(partition, 0.0) : null;
        if (isSplitDue != splitDueTest.test(map)) {
            isSplitDue = !isSplitDue;
            idleHealth = null;
        }
        if (rates == null && health.equals(idleHealth)) {
            return map;
        }
        ClusterMap next = PlacementPlanner.planNextMap(map, health, rates, isSplitDue);
        idleHealth = next.equals(map) ? health : null;
        return idleHealth == null ? next : map;
    }

    /** A node is slow while it warms up and catches up. It takes no leadership then, and a mark would only delay its first. */
    private boolean isStarting(String nodeName) {
        Long startTick = startTicks.get(nodeName);
        return startTick != null && getMillisSince(startTick) < MAX_START_MILLIS;
    }

    private long getMillisSince(long tick) {
        return (tickCount - tick) * TICK.toMillis();
    }

    private void recordReachability(String nodeName, Collection<PeerLink> links) {
        if (2 * links.stream().filter(PeerLink::isWorking).count() >= links.size()) {
            reachedTicks.put(nodeName, tickCount);
        }
    }

    private static Map<String, SlowNodeDetector.Sample> collectSamples(
            List<NodeReport> reports, Map<String, Map<String, PeerLink>> links) {
        Map<String, SlowNodeDetector.Sample> samples = new HashMap<>();
        for (NodeReport report : reports) {
            String name = report.node().name();
            List<PeerLink> workingLinks = links.getOrDefault(name, Map.of()).values().stream()
                    .filter(PeerLink::isWorking)
                    .toList();
            // A node behind a slow link takes seconds to find a new metadata leader. Its peers report its delay sooner.
            boolean isReached = report.isUp() || (report.heartbeat() == null && !workingLinks.isEmpty());
            if (isReached && report.node().role() == NodeRole.STORAGE) {
                NodeStatus status = Objects.requireNonNullElse(report.findStatus(), NodeStatus.of(false));
                long roundTripMillis =
                        Medians.computeMedian(workingLinks.stream().mapToLong(PeerLink::roundTripMillis));
                samples.put(
                        name,
                        new SlowNodeDetector.Sample(
                                roundTripMillis,
                                status.syncMillis(),
                                status.queueMillis(),
                                status.replicas().stream()
                                        .mapToLong(NodeStatus.Replica::requestRate)
                                        .sum()));
            }
        }
        return samples;
    }

    private void trackPlacements(ClusterMap map) {
        if (map.version() == trackedVersion) {
            return;
        }
        Map<Placement, Long> versions = new HashMap<>();
        for (List<? extends Placement> placements :
                List.of(List.of(map.metadata()), map.partitions(), map.listAllShards())) {
            placements.forEach(
                    placement -> versions.put(placement, placementVersions.getOrDefault(placement, map.version())));
        }
        placementVersions = versions;
        trackedVersion = map.version();
        trackedVersionTick = tickCount;
        idleHealth = null;
    }

    private ClusterHealth assessHealth(ClusterMap map) {
        ClusterHealth health =
                new ClusterHealth(new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
        for (NodeInfo node : map.nodes()) {
            NodeReport report = createReport(node);
            ReceivedHeartbeat received = heartbeats.get(node.name());
            if (received != null && report.isUp()) {
                health.upNodes().add(node.name());
                assessLeaders(map, received.heartbeat(), health);
            } else if (report.silentMillis() >= rebuildDelayMillis
                    && getMillisSince(reachedTicks.getOrDefault(node.name(), 0L)) >= NodeReport.DOWN_MILLIS) {
                if (!failedNodes.contains(node.name())) {
                    LOG.warn(
                            "node={} counts as failed: it has silentMillis={}, and most of its peers do not reach it",
                            node.name(),
                            report.silentMillis());
                }
                health.failedNodes().add(node.name());
            }
        }
        for (ShardPlacement shard : map.listAllShards()) {
            if (shard.listTargets().stream()
                    .allMatch(name -> health.upNodes().contains(name) && isServing(name, shard))) {
                health.settledShards().add(shard.id());
            }
        }
        return health;
    }

    private void assessLeaders(ClusterMap map, Heartbeat heartbeat, ClusterHealth health) {
        for (NodeStatus.Replica replica : heartbeat.status().replicas()) {
            int partition = replica.partition();
            PartitionPlacement placement = map.findPlacement(partition);
            if (replica.leader() && placement != null) {
                health.ledPartitions().add(partition);
                if (replica.settled() && isCurrent(heartbeat, placement)) {
                    health.settledPartitions().add(partition);
                }
                double average = requestRates.getOrDefault(partition, 0.0);
                requestRates.put(partition, average + (replica.requestRate() - average) / LOAD_WINDOW_TICKS);
            }
        }
    }

    private boolean isServing(String nodeName, ShardPlacement shard) {
        ReceivedHeartbeat received = heartbeats.get(nodeName);
        return received != null
                && isCurrent(received.heartbeat(), shard)
                && received.heartbeat().status().ready()
                && received.heartbeat().status().indexLag() <= MAX_SETTLED_INDEX_LAG;
    }

    private boolean hasReportedUnder(String nodeName, ClusterMap map) {
        ReceivedHeartbeat received = heartbeats.get(nodeName);
        return received != null && received.heartbeat().mapVersion() == map.version();
    }

    private boolean isCurrent(Heartbeat heartbeat, Placement placement) {
        return heartbeat.mapVersion() >= placementVersions.getOrDefault(placement, Long.MAX_VALUE);
    }
}
