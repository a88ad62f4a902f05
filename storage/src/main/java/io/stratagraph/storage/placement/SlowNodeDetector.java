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
 * Chooses the storage nodes that should lead nothing, because their network, disk or processor is much slower than that of the median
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
    private static final long QUEUE_MARGIN_MILLIS = 50;
    private static final int QUEUE_MEDIAN_MULTIPLE = 4;
    private static final int FEW_REQUESTS_PERCENT = 75;

    /** During a split, a node with this multiple of the median's requests has a share of the load that the splits have yet to divide. */
    private static final int UNDIVIDED_LOAD_MEDIAN_MULTIPLE = 2;

    /** Longer than the effect of one pause on the probes. */
    private static final int DETECTION_TICKS = 16;

    /** A normal sample cancels this many slow ones, so a node is detected if over three quarters of its samples are slow. */
    private static final int SLOW_TICKS_PER_NORMAL_TICK = 3;

    /** A node leads again after this long without a slow sample, and after twice as long at each recurrence. */
    private static final int RECOVERY_TICKS = 120;

    private static final int MAX_RECOVERY_DOUBLINGS = 4;

    /** A delay that follows a partition appears at its next leader within this long after the last one was marked as slow. */
    private static final int INHERITANCE_TICKS = 40;

    /** {@code roundTripMillis} is the median over the node's observers. */
    record Sample(long roundTripMillis, long syncMillis, long queueMillis, long requestRate) {
        /** A queue counts only on a node that serves few requests. Moving the leaders of a busy one would overload others. */
        boolean exceeds(Sample limit) {
            return roundTripMillis > limit.roundTripMillis
                    || syncMillis > limit.syncMillis
                    || (queueMillis > limit.queueMillis && requestRate < limit.requestRate);
        }

        /** Returns this sample with the round trip that the node's own queue does not explain. */
        Sample subtractQueueDelay() {
            return new Sample(Math.max(0, roundTripMillis - queueMillis), syncMillis, queueMillis, requestRate);
        }
    }

    private static final class NodeState {
        int slowTicks;
        long normalTicks;
        int recoveryCount;

        /** The last tick that began with {@code slowTicks == 0}. */
        long onsetTick;

        /** A delay that begins before this tick may have come with this node's leaderships. 0 if this detector never marked it. */
        long inheritanceEndTick;
    }

    private final Map<String, NodeState> states = new HashMap<>();
    private long tickCount;

    /** Advances by one tick and returns the slow nodes. {@code samples} has the storage nodes that are up. */
    List<String> updateSlowNodes(ClusterMap map, Map<String, Sample> samples) {
        tickCount++;
        long medianRequestRate = computeMedian(samples, Sample::requestRate);
        boolean hasTransfer = SplitRules.hasTransfer(map);
        Sample limit = new Sample(
                ROUND_TRIP_MARGIN_MILLIS + ROUND_TRIP_MEDIAN_MULTIPLE * computeMedian(samples, Sample::roundTripMillis),
                SYNC_MARGIN_MILLIS + SYNC_MEDIAN_MULTIPLE * computeMedian(samples, Sample::syncMillis),
                QUEUE_MARGIN_MILLIS + QUEUE_MEDIAN_MULTIPLE * computeMedian(samples, Sample::queueMillis),
                medianRequestRate * FEW_REQUESTS_PERCENT / 100);
        List<String> names =
                map.getNodes(NodeRole.STORAGE).stream().map(NodeInfo::name).toList();
        List<String> slowNames = new ArrayList<>(map.slowNodes());
        slowNames.retainAll(names);
        int maxSlowCount = (names.size() - 1) / 2;
        for (String name : names) {
            Sample sample = samples.get(name);
            if (sample == null) {
                continue;
            }
            if (hasTransfer && sample.requestRate > UNDIVIDED_LOAD_MEDIAN_MULTIPLE * medianRequestRate) {
                // The median node is new and nearly idle. A mark would cancel the split that relieves this one.
                sample = sample.subtractQueueDelay();
            }
            NodeState state = states.computeIfAbsent(name, _ -> new NodeState());
            if (state.slowTicks == 0) {
                state.onsetTick = tickCount;
            }
            boolean exceedsLimit = sample.exceeds(limit);
            state.slowTicks = exceedsLimit
                    ? Math.min(state.slowTicks + 1, DETECTION_TICKS)
                    : Math.max(0, state.slowTicks - SLOW_TICKS_PER_NORMAL_TICK);
            state.normalTicks = exceedsLimit ? 0 : state.normalTicks + 1;
            if (state.slowTicks == DETECTION_TICKS
                    && !slowNames.contains(name)
                    && slowNames.size() < maxSlowCount
                    && !hasInheritedLoad(map, name, state.onsetTick, sample, limit)) {
                LOG.warn("Moving leadership off node={}: it has {}, and the limit is {}", name, sample, limit);
                slowNames.add(name);
                state.inheritanceEndTick = tickCount + INHERITANCE_TICKS;
            } else if (state.normalTicks >= (RECOVERY_TICKS << state.recoveryCount) && slowNames.remove(name)) {
                LOG.info("node={} may lead again: it has {}", name, sample);
                state.recoveryCount = Math.min(state.recoveryCount + 1, MAX_RECOVERY_DOUBLINGS);
            }
        }
        return slowNames.stream().limit(maxSlowCount).toList();
    }

    /**
     * Returns whether the node's delay began when a slow node, which is normal now, gave up a partition that they share. The delay has
     * then followed the partition, and would follow it to a third node. A slow disk is no such effect.
     */
    private boolean hasInheritedLoad(ClusterMap map, String nodeName, long onsetTick, Sample sample, Sample limit) {
        return sample.syncMillis <= limit.syncMillis
                && map.partitions().stream()
                        .filter(placement -> placement.replicas().contains(nodeName))
                        .map(placement -> placement.listTargets().getFirst())
                        .filter(map.slowNodes()::contains)
                        .map(states::get)
                        .anyMatch(
                                state -> state != null && state.slowTicks == 0 && onsetTick < state.inheritanceEndTick);
    }

    private static long computeMedian(Map<String, Sample> samples, ToLongFunction<Sample> metric) {
        return Medians.computeMedian(samples.values().stream().mapToLong(metric));
    }
}
