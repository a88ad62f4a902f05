package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.host.DefaultRaftHost;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionMetrics;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PartitionReplicaTest {
    @Test
    void snapshotChunkInFlightDoesNotOutliveDeletedReplica() {
        StorageCluster cluster = new StorageCluster(1);
        StorageClient client = cluster.addClient();
        NodeRuntime runtime = client.runtime;
        KeyValueStore store = runtime.openStore("state");
        PartitionContext context = new PartitionContext(
                runtime,
                client.view,
                store,
                () -> new GraphEngine(runtime, store, 1 << 20),
                StorageCluster.OPTIONS,
                new PartitionMetrics(runtime.getMeterRegistry()));
        RaftHost host = new DefaultRaftHost(
                runtime,
                client.node.getName(),
                client.node.getAddress(),
                client.view::findAddress,
                RaftOptions.MINIMAL);
        PartitionReplica replica = new PartitionReplica(context, host, 0, List.of(), () -> {});
        byte[] prefix = new PartitionKeys(0).getPrefix();
        byte[] key = Arrays.copyOf(prefix, prefix.length + 2);
        ByteWriter chunk = new ByteWriter();
        chunk.writeBytes(key);
        chunk.writeBytes(new byte[] {1});

        cluster.await(client.submit(() -> CompletableFuture.allOf(
                replica.installSnapshot(5).writeChunk(chunk.toByteArray()), replica.deleteState())));

        assertThat(store.get(key)).isNull();
    }
}
