package io.stratagraph.storage.placement;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the storage nodes that should lead nothing, because their network or disk is much slower than that of the median
 * node. Performs no I/O, and counts time in {@link PlacementController#TICK}s.
 *
 * <p>Invariant: {@code 2 * slowNodeCount < storageNodeCount}.
 */
final class SlowNodeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);
    /** A traversal crosses a slow leader's link several times, and reads at its followers wait for it too. */
    private static final long ROUND_TRIP_MARGIN_MILLIS = 25;

    private static final int ROUND_TRIP_MEDIAN_MULTIPLE = 2;
    private static final long SYNC_MARGIN_MILLIS = 30;
    private static final int SYNC_MEDIAN_MULTIPLE = 4;

    /** Longer than the effect of one pause on the probes. */
    private static final int DETECTION_TICKS = 16;

    /** A node leads again after this long without a slow sample, and after twice as long at each recurrence. */
    private static final int RECOVERY_TICKS = 120;

    private static final int MAX_RECOVERY_DOUBLINGS = 4;

    /** {@code roundTripMillis} is the median over the node's observers. */
    record Latency(long roundTripMillis, long syncMillis) {}

    private static final class NodeState {
        int slowTicks;
        long normalTicks;
        int recoveryCount;
    }

    private final Map<String, NodeState> states = new HashMap<>();

    /** Advances by one tick and returns the slow nodes. {@code latencies} has the storage nodes that are up. */
    List<String> updateSlowNodes(ClusterMap map, Map<String, Latency> latencies) {
        Latency limit = new Latency(
                ROUND_TRIP_MARGIN_MILLIS
                        + ROUND_TRIP_MEDIAN_MULTIPLE * computeMedian(latencies, Latency::roundTripMillis),
                SYNC_MARGIN_MILLIS + SYNC_MEDIAN_MULTIPLE * computeMedian(latencies, Latency::syncMillis));
        List<String> names =
                map.getNodes(NodeRole.STORAGE).stream().map(NodeInfo::name).toList();
        List<String> slowNames = new ArrayList<>(map.slowNodes());
        slowNames.retainAll(names);
        int maxSlowCount = (names.size() - 1) / 2;
        for (String name : names) {
            Latency latency = latencies.get(name);
            if (latency == null) {
                continue;
            }
            NodeState state = states.computeIfAbsent(name, _ -> new NodeState());
            boolean exceedsLimit =
                    latency.roundTripMillis > limit.roundTripMillis || latency.syncMillis > limit.syncMillis;
            state.slowTicks = exceedsLimit ? Math.min(state.slowTicks + 1, DETECTION_TICKS) : 0;
            state.normalTicks = exceedsLimit ? 0 : state.normalTicks + 1;
            if (state.slowTicks == DETECTION_TICKS && !slowNames.contains(name) && slowNames.size() < maxSlowCount) {
                LOG.warn("Moving leadership off node={}: it has {}, above {}", name, latency, limit);
                slowNames.add(name);
            } else if (state.normalTicks >= (RECOVERY_TICKS << state.recoveryCount) && slowNames.remove(name)) {
                LOG.info("node={} may lead again: it has {}", name, latency);
                state.recoveryCount = Math.min(state.recoveryCount + 1, MAX_RECOVERY_DOUBLINGS);
            }
        }
        return slowNames.stream().limit(maxSlowCount).toList();
    }

    private static long computeMedian(Map<String, Latency> latencies, ToLongFunction<Latency> metric) {
        return Medians.computeMedian(latencies.values().stream().mapToLong(metric));
    }
}
