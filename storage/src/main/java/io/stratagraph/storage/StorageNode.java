package io.stratagraph.storage;

import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeStatus;
import io.stratagraph.raft.GroupStatus;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.metadata.MetadataReplica;
import io.stratagraph.storage.partition.PartitionHost;
import io.stratagraph.storage.partition.PartitionKeys;
import io.stratagraph.storage.partition.PartitionOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node of the storage tier: the replicas of data partitions that the cluster map assigns to it and, on some nodes, a
 * replica of the metadata partition. They share one write-ahead log and one state store. Every method but {@link
 * #isReady} runs on the node's event loop.
 */
public final class StorageNode implements AutoCloseable {
    private final NodeRuntime runtime;
    private final NodeConfig config;
    private final ClusterView view;
    private final KeyValueStore store;
    private final RaftHost raftHost;
    private final PartitionHost partitions;
    private @Nullable MetadataReplica metadataReplica;

    /** As of the last heartbeat. */
    private volatile boolean isReady;

    public StorageNode(NodeRuntime runtime, NodeConfig config) {
        this(runtime, config, RaftOptions.DEFAULT, PartitionOptions.DEFAULT);
    }

    /** Opens the state store and recovers the write-ahead log. */
    public StorageNode(
            NodeRuntime runtime, NodeConfig config, RaftOptions raftOptions, PartitionOptions partitionOptions) {
        this.runtime = runtime;
        this.config = config;
        this.view = new ClusterView(runtime, config);
        this.store = runtime.openStore("state", PartitionKeys.getBloomPrefixLength());
        this.raftHost = RaftHost.open(runtime, config.name(), config.address(), view::findAddress, raftOptions);
        this.partitions = new PartitionHost(runtime, view, raftHost, store, partitionOptions);
    }

    /** Joins the cluster. Data partitions open when the first cluster map arrives. */
    public void start() {
        if (config.metadataVoters().containsKey(config.name())) {
            openMetadataReplica();
        }
        view.addListener(map -> {
            if (metadataReplica == null && map.metadataReplicas().contains(config.name())) {
                openMetadataReplica();
            }
        });
        view.start(this::refreshStatus);
    }

    /** Returns whether all of the node's replicas are active. Thread-safe. */
    public boolean isReady() {
        return isReady;
    }

    public ClusterView getView() {
        return view;
    }

    public RaftHost getRaftHost() {
        return raftHost;
    }

    @Override
    public void close() {
        isReady = false;
        view.close();
        raftHost.close();
        partitions.close();
        if (metadataReplica != null) {
            metadataReplica.close();
        }
    }

    private void openMetadataReplica() {
        metadataReplica = new MetadataReplica(runtime, config, raftHost, store, PartitionKeys.getMetadataPrefix());
    }

    private NodeStatus refreshStatus() {
        ClusterMap map = view.getMap();
        boolean isMetadataReady = !map.metadataReplicas().contains(config.name())
                || (metadataReplica != null && metadataReplica.getGroup().isActive());
        isReady = isMetadataReady && partitions.isReady();
        List<NodeStatus.Replica> replicas = raftHost.getGroups().stream()
                .map(RaftGroup::getStatus)
                .map(StorageNode::describeReplica)
                .toList();
        return new NodeStatus(isReady, replicas, 0, List.of());
    }

    private static NodeStatus.Replica describeReplica(GroupStatus status) {
        return new NodeStatus.Replica(status.groupId(), status.isLeader(), status.isActive(), status.awaitedVoters());
    }
}
