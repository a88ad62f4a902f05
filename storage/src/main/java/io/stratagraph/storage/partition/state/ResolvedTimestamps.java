package io.stratagraph.storage.partition.state;

import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.runtime.NodeAddress;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What this node knows of other partitions' resolved timestamps. It asks only while an outcome waits for the response,
 * and may ask any replica, because a stale response is merely too low.
 */
public final class ResolvedTimestamps implements OutcomeTable.ResolutionOracle {
    private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final class Peer {
        long resolvedTimestamp;
        long nextPollNanos;

        /** Selects the replica to ask; it changes when a response is missing or brings no progress. */
        int replicaIndex;
    }

    private final PartitionContext context;
    private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();

    public ResolvedTimestamps(PartitionContext context) {
        this.context = context;
    }

    @Override
    public boolean hasResolved(int partition, long attemptTimestamp) {
        if (context.view().getMap().slots().isDeleted(partition)) {
            peers.remove(partition);
            return true;
        }
        long nowNanos = context.loop().getNanos();
        Peer peer = peers.get(partition);
        if (peer == null) {
            peer = new Peer();
            peer.nextPollNanos = nowNanos;
            peers.put(partition, peer);
        }
        if (attemptTimestamp < peer.resolvedTimestamp) {
            return true;
        }
        if (nowNanos - peer.nextPollNanos >= 0) {
            peer.nextPollNanos = nowNanos + POLL_PERIOD_NANOS;
            poll(partition, peer);
        }
        return false;
    }

    private void poll(int partition, Peer peer) {
        List<String> replicas = context.view().getMap().listReplicas(partition);
        if (replicas.isEmpty()) {
            // The partition is newer than this node's map, which a heartbeat will replace.
            return;
        }
        NodeAddress address =
                context.view().getRouter().getAddress(replicas.get(Math.floorMod(peer.replicaIndex, replicas.size())));
        context.runtime()
                .getRpc()
                .call(address, TransactionMethods.GET_RESOLVED_TIMESTAMP, partition, POLL_PERIOD_NANOS)
                .whenComplete((timestamp, error) -> {
                    if (error == null && timestamp > peer.resolvedTimestamp) {
                        peer.resolvedTimestamp = timestamp;
                    } else {
                        peer.replicaIndex++;
                    }
                });
    }
}
