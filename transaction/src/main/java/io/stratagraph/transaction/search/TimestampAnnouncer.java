package io.stratagraph.transaction.search;

import io.stratagraph.model.Timestamps;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.runtime.Rpc;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Tells index replicas the fresh timestamp, which the stable one reaches a few milliseconds later. They pull in that time, so a search
 * need not wait for a pull. All front servers together announce about once per millisecond and lane to each shard, and only while
 * searches are frequent.
 */
final class TimestampAnnouncer {
    private static final long INTERVAL_PER_FRONT_SERVER = Timestamps.fromMillis(1);
    /** A lane whose searches are further apart than this many intervals would cause pulls that no search uses. */
    private static final int MAX_IDLE_INTERVALS = 8;

    private final Rpc rpc;
    private final ClusterView view;
    /** By shard id. */
    private final Int2LongMap announcedTimestamps = new Int2LongOpenHashMap();

    private long previousTimestamp;
    private long lastTimestamp;
    private long interval;
    private long intervalMapVersion = -1;

    TimestampAnnouncer(Rpc rpc, ClusterView view) {
        this.rpc = rpc;
        this.view = view;
    }

    /** Announces the latest timestamp if that is due, to the replica that searches of {@code shard} will prefer at it. */
    void recordSearch(ShardPlacement shard, long readTimestamp) {
        long timestamp = view.getLatestTimestamp();
        if (timestamp > lastTimestamp) {
            previousTimestamp = lastTimestamp;
            lastTimestamp = timestamp;
        }
        // An announcement delays the replica's next pull, which pays only if the stable timestamp trails the announced
        // one.
        if (timestamp <= Math.max(readTimestamp, view.getStableTimestamp())
                || timestamp - previousTimestamp > MAX_IDLE_INTERVALS * getInterval()
                || timestamp - announcedTimestamps.get(shard.id()) < getInterval()
                || !view.getMap().featureVersion().hasStableTimestamps()) {
            return;
        }
        announcedTimestamps.put(shard.id(), timestamp);
        rpc.send(
                view.getRouter().getAddress(shard.replicas().get(ShardRouter.getPreferredIndex(shard, timestamp))),
                IndexMethods.ANNOUNCE_TIMESTAMP,
                new IndexMethods.Announcement(shard.id(), view.getEpoch(timestamp), timestamp));
    }

    private long getInterval() {
        if (intervalMapVersion != view.getMap().version()) {
            intervalMapVersion = view.getMap().version();
            interval = INTERVAL_PER_FRONT_SERVER
                    * Math.max(1, view.getMap().getNodes(NodeRole.FRONT).size());
        }
        return interval;
    }
}
