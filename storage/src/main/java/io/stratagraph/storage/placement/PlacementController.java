package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterStatus.NodeReport;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.cluster.Placement;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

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

    /** An index replica that is further behind does not yet replace another. */
    private static final long MAX_SETTLED_INDEX_LAG = 100_000;

    private record ReceivedHeartbeat(Heartbeat heartbeat, long tick) {}

    private final long rebuildDelayMillis;
    private final Map<String, ReceivedHeartbeat> heartbeats = new HashMap<>();
    private final Map<Integer, Double> requestRates = new HashMap<>();

    /** Maps each current placement to the first map version in which this controller saw it. */
    private Map<Placement, Long> placementVersions = new HashMap<>();

    private long trackedVersion;
    private long tickCount;

    /** The health for which the map of {@code trackedVersion} needed no change. */
    private @Nullable ClusterHealth idleHealth;

    public PlacementController(Duration rebuildDelay) {
        this.rebuildDelayMillis = Math.max(rebuildDelay.toMillis(), NodeReport.DOWN_MILLIS);
    }

    public void recordHeartbeat(Heartbeat heartbeat) {
        heartbeats.put(heartbeat.node().name(), new ReceivedHeartbeat(heartbeat, tickCount));
    }

    /** Returns the status in the last heartbeat of {@code nodeName}, however old, or null. */
    public @Nullable NodeStatus findStatus(String nodeName) {
        ReceivedHeartbeat received = heartbeats.get(nodeName);
        return received == null ? null : received.heartbeat().status();
    }

    public NodeReport createReport(NodeInfo node) {
        ReceivedHeartbeat received = heartbeats.get(node.name());
        long silentTicks = tickCount - (received == null ? 0 : received.tick());
        return new NodeReport(node, silentTicks * TICK.toMillis(), received == null ? null : received.heartbeat());
    }

    /** Advances time by one {@link #TICK} and returns the map that should follow {@code map}, or {@code map} itself. */
    public ClusterMap tick(ClusterMap map) {
        tickCount++;
        if (!map.isPlaced() || !map.recovery().isMapConfirmed()) {
            return map;
        }
        trackPlacements(map);
        ClusterHealth health = assessHealth(map);
        IntToDoubleFunction rates =
                tickCount % LOAD_WINDOW_TICKS == 0 ? partition -> requestRates.getOrDefault(partition, 0.0) : null;
        if (rates == null && health.equals(idleHealth)) {
            return map;
        }
        ClusterMap next = PlacementPlanner.planNextMap(map, health, rates);
        idleHealth = next.equals(map) ? health : null;
        return idleHealth == null ? next : map;
    }

    private void trackPlacements(ClusterMap map) {
        if (map.version() == trackedVersion) {
            return;
        }
        Map<Placement, Long> versions = new HashMap<>();
        for (List<? extends Placement> placements : List.of(List.of(map.metadata()), map.partitions(), map.shards())) {
            placements.forEach(
                    placement -> versions.put(placement, placementVersions.getOrDefault(placement, map.version())));
        }
        placementVersions = versions;
        trackedVersion = map.version();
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
            } else if (report.silentMillis() >= rebuildDelayMillis) {
                health.failedNodes().add(node.name());
            }
        }
        for (ShardPlacement shard : map.shards()) {
            if (shard.listTargets().stream()
                    .allMatch(name -> health.upNodes().contains(name) && isServing(name, shard))) {
                health.settledShards().add(shard.id());
            }
        }
        return health;
    }

    private void assessLeaders(ClusterMap map, Heartbeat heartbeat, ClusterHealth health) {
        for (NodeStatus.Replica replica : heartbeat.status().replicas()) {
            if (replica.leader()) {
                int partition = replica.partition();
                health.ledPartitions().add(partition);
                if (replica.settled() && isCurrent(heartbeat, map.getPlacement(partition))) {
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

    private boolean isCurrent(Heartbeat heartbeat, Placement placement) {
        return heartbeat.mapVersion() >= placementVersions.getOrDefault(placement, Long.MAX_VALUE);
    }
}
