package io.stratagraph.storage;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol.Heartbeat;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.host.DefaultRaftHost;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.partition.PartitionHost;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.storage.placement.ElectionConsentService;
import io.stratagraph.storage.placement.PlacementAgent;
import java.util.List;

/** What one event loop of a storage node owns: whole partitions, with their log, their cache and a view of the cluster. */
final class StorageLoop implements AutoCloseable {

    private static final long MAX_NEXT_LEADER_QUEUE_MILLIS = 20;

    /** A replica under load has fewer entries that await their commit. */
    private static final int MAX_USUAL_UNAPPLIED_COUNT = 32;

    final ClusterView view;
    final KeyValueStore store;
    final RaftHost raftHost;
    final PartitionHost partitions;
    final PlacementAgent placement;
    final ElectionConsentService consents;
    final EventLoop loop;

    StorageLoop(NodeRuntime runtime, NodeConfig config, RaftOptions raftOptions, PartitionOptions partitionOptions) {

        this.loop = runtime.getLoop();
        this.store = openStore(runtime);
        this.view = new ClusterView(runtime, config);
        this.raftHost = new DefaultRaftHost(runtime, config.name(), config.address(), view::findAddress, raftOptions);
        this.partitions = new PartitionHost(runtime, view, raftHost, store, partitionOptions);
        this.placement = new PlacementAgent(runtime, view, raftHost, partitions::getRequestCount);
        this.consents = new ElectionConsentService(config.name(), raftHost);
        consents.registerHandlers(view.getLeases());
    }

    /** Returns the loop's handle of the state store, which all loops share. */
    static KeyValueStore openStore(NodeRuntime runtime) {
        return runtime.openStore("state", PartitionKeys.getBloomPrefixLength());
    }

    /** Takes over {@code ownedPartitions}, and fetches a map that is at least as new as the first loop's {@code map}. */
    void followMap(ClusterMap map, List<Integer> ownedPartitions, long cacheBytes) {
        partitions.addPartitions(ownedPartitions, cacheBytes);
        view.followMap(map);
    }

    void setWarm(boolean isWarm) {
        placement.setWarm(isWarm);
        partitions.setWarm(isWarm);
    }

    /** Returns false while a further leadership would be served slowly. */
    boolean acceptsLeadership() {
        return !partitions.isPreloading() && placement.getQueueMillis() <= MAX_NEXT_LEADER_QUEUE_MILLIS;
    }

    boolean hasReplayedLogs() {
        return raftHost.getGroups().stream()
                .map(RaftGroup::getStatus)
                .allMatch(status -> status.lastIndex() - status.appliedIndex() <= MAX_USUAL_UNAPPLIED_COUNT);
    }

    /** Returns this loop's part of the node's heartbeat. */
    Heartbeat createHeartbeat() {
        return Heartbeat.of(
                view.getConfig(),
                new NodeStatus(
                        partitions.isReady(),
                        placement.describeReplicas(),
                        0,
                        partitions.describeBackgroundWork(),
                        placement.getSyncMillis(),
                        placement.getQueueMillis(),
                        List.of()),
                view.getMap().version());
    }

    @Override
    public void close() {
        view.close();
        placement.close();
        raftHost.close();
        partitions.close();
    }
}
