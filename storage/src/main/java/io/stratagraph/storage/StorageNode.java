package io.stratagraph.storage;

import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.IdentityFile;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.host.DefaultRaftHost;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.metadata.MetadataService;
import io.stratagraph.storage.partition.PartitionHost;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionOptions;
import io.stratagraph.storage.placement.PlacementAgent;
import io.stratagraph.storage.placement.WaiverService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A node of the storage tier: the replicas of data partitions that the cluster map assigns to it and, on some nodes, a
 * replica of the metadata partition. They share one write-ahead log and one state store. Every method but {@link
 * #isReady} runs on the node's event loop.
 */
public final class StorageNode implements AutoCloseable {
    /** Long enough for a restart or a pause, which then moves no data. */
    public static final Duration DEFAULT_REBUILD_DELAY = Duration.ofSeconds(45);

    private final ClusterView view;
    private final RaftHost raftHost;
    private final PartitionHost partitions;
    private final MetadataService metadata;
    private final PlacementAgent placement;

    /** As of the last heartbeat. */
    private volatile boolean isReady;

    public StorageNode(NodeRuntime runtime, NodeConfig config) {
        this(runtime, config, RaftOptions.DEFAULT, PartitionOptions.DEFAULT);
    }

    public StorageNode(
            NodeRuntime runtime, NodeConfig config, RaftOptions raftOptions, PartitionOptions partitionOptions) {
        this(runtime, config, raftOptions, partitionOptions, DEFAULT_REBUILD_DELAY);
    }

    /**
     * Opens the state store and recovers the write-ahead log.
     *
     * @param rebuildDelay while this node leads the metadata partition, how long another may be silent before its
     *     replicas are rebuilt elsewhere
     */
    public StorageNode(
            NodeRuntime runtime,
            NodeConfig config,
            RaftOptions raftOptions,
            PartitionOptions partitionOptions,
            Duration rebuildDelay) {
        IdentityFile identity = new IdentityFile(runtime, config.node());
        KeyValueStore store = runtime.openStore("state", PartitionKeys.getBloomPrefixLength());
        this.view = new ClusterView(runtime, config);
        this.raftHost = new DefaultRaftHost(runtime, config.name(), config.address(), view::findAddress, raftOptions);
        UnnamedDirectoryCheck.bindDirectory(runtime, view, identity, raftHost.getStoredGroupIds());
        this.partitions = new PartitionHost(runtime, view, raftHost, store, partitionOptions);
        this.metadata =
                new MetadataService(runtime, view, raftHost, store, PartitionKeys.getMetadataPrefix(), rebuildDelay);
        this.placement = new PlacementAgent(runtime.getLoop(), view, raftHost, partitions::getRequestCount);
        new WaiverService(config.name(), raftHost).registerHandlers(runtime.getRpc());
    }

    /** Joins the cluster. Data partitions open when the first cluster map arrives. */
    public void start() {
        view.start(this::refreshStatus);
    }

    /** Gives this node's leaderships to other replicas, so that a {@link #close} that follows interrupts nothing. */
    public CompletableFuture<Void> handOffLeadership() {
        return placement.handOffLeadership();
    }

    /** Returns whether all of the node's replicas are active. Thread-safe. */
    public boolean isReady() {
        return isReady;
    }

    /** Returns what this node's replica has applied about a transaction, or null. Unlike a fence, changes nothing. */
    public @Nullable TransactionStatus findAppliedStatus(int partition, TransactionKey key) {
        return partitions.findAppliedStatus(partition, key);
    }

    public RaftHost getRaftHost() {
        return raftHost;
    }

    @Override
    public void close() {
        isReady = false;
        view.close();
        placement.close();
        raftHost.close();
        partitions.close();
    }

    private NodeStatus refreshStatus() {
        isReady = metadata.isReady() && partitions.isReady();
        return new NodeStatus(isReady, placement.describeReplicas(), 0, partitions.describeBackgroundWork());
    }
}
