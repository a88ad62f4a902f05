package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.cluster.Recovery;
import io.stratagraph.protocol.cluster.RecoveryMethods;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.raft.RaftHost;
import io.stratagraph.raft.RaftOptions;
import io.stratagraph.raft.host.DefaultRaftHost;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.storage.graph.GraphEngine;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionKeys;
import io.stratagraph.storage.partition.state.PartitionMetrics;
import io.stratagraph.storage.partition.state.PartitionState;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionReplicaTest {
    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final NodeRuntime runtime = client.runtime;
    private final KeyValueStore store = runtime.openStore("state");
    private final PartitionContext context = new PartitionContext(
            runtime,
            client.view,
            store,
            () -> new GraphEngine(runtime, store, 1 << 20),
            StorageCluster.OPTIONS,
            new PartitionMetrics(runtime.getMeterRegistry()));
    private final RaftHost host = new DefaultRaftHost(
            runtime, client.node.getName(), client.node.getAddress(), client.view::findAddress, RaftOptions.MINIMAL);
    private final PartitionReplica replica = new PartitionReplica(context, host, 0, List.of(), () -> {});

    @Test
    void snapshotChunkInFlightDoesNotOutliveDeletedReplica() {
        byte[] prefix = new PartitionKeys(0).getPrefix();
        byte[] key = Arrays.copyOf(prefix, prefix.length + 2);
        ByteWriter chunk = new ByteWriter();
        chunk.writeBytes(key);
        chunk.writeBytes(new byte[] {1});

        cluster.await(client.submit(() -> CompletableFuture.allOf(
                replica.installSnapshot(5).writeChunk(chunk.toByteArray()), replica.deleteState())));

        assertThat(store.get(key)).isNull();
    }

    @Test
    void storesItsSlotRangeAndNeverWidensIt() {
        SlotRange slots = new SlotRange(10, 20);

        applyEntry(() -> {}, new Command.NarrowSlots(slots), new Command.NarrowSlots(new SlotRange(0, 30)));

        cluster.runForMillis(1_000);
        assertThat(readStoredState(PartitionState::getOwnedSlots)).isEqualTo(slots);
    }

    @Test
    void witnessCommitsOnlyWhileItServesTheEpoch() {
        Command earlier = createConfirm(1);
        Command later = createConfirm(2);
        RecoveryMethods.Step suspension =
                new RecoveryMethods.Step(Recovery.FIRST_EPOCH + 1, RecoveryMethods.Status.SUSPENDED, 0, 2);

        applyEntry(() -> {}, earlier, new Command.AdvanceRecovery(suspension), later);

        assertThat(replica.getState().findStatus(new TransactionKey(1, 1)))
                .isEqualTo(new TransactionStatus.Committed(5, null));
        assertThat(replica.getState().findStatus(new TransactionKey(2, 1)))
                .isInstanceOf(TransactionStatus.Aborted.class);
    }

    private static Command createConfirm(long transactionId) {
        return new Command.Confirm(new TransactionMethods.ConfirmRequest(
                0, Recovery.FIRST_EPOCH, new TransactionKey(transactionId, 1), 5, List.of(0, 1)));
    }

    @Test
    void appliesALargeCommitInSlicesAndNeverStoresAPartOfIt() {
        List<Mutation> mutations = IntStream.range(0, 10_000)
                .mapToObj(id -> StorageClient.createVertex(ElementId.of(id), id))
                .toList();
        PrepareRecord record = new PrepareRecord(
                new TransactionKey(1, 1),
                1,
                0,
                0,
                new int[] {0},
                PrepareRecord.MUTATIONS_CODEC.toBytes(mutations),
                PrepareRecord.CONDITIONS_CODEC.toBytes(List.of()));
        applyEntry(() -> {}, new Command.ExtendLease(1));
        List<Long> appliedCounts = new ArrayList<>();

        applyEntry(
                () -> {
                    appliedCounts.add(countVertices(replica.getState()));
                    assertThat(cluster.await(
                                    client.submit(() -> replica.openSnapshot().readChunk())))
                            .isNotEmpty();
                    runtime.getLoop().execute(() -> replica.runMaintenance((_, _) -> false));
                    cluster.runForMillis(300);
                    assertThat(readStoredState(PartitionState::getAppliedIndex)).isEqualTo(1);
                    assertThat(readStoredState(PartitionReplicaTest::countVertices))
                            .isZero();
                },
                new Command.Prepare(new PreparedTransaction(record, 2, null)));

        assertThat(appliedCounts).startsWith(1_024L, 2_048L).hasSize(9);
        cluster.runForMillis(1_000);
        assertThat(readStoredState(PartitionReplicaTest::countVertices)).isEqualTo(10_000);
    }

    /** Applies the next entry as Raft does, and runs {@code sliceListener} after each slice that leaves a partial commit. */
    private void applyEntry(Runnable sliceListener, Command... commands) {
        long index = replica.getState().getAppliedIndex() + 1;
        byte[] entry = Command.Entries.encode(List.of(commands), 0);
        while (replica.getState().getAppliedIndex() < index) {
            CompletableFuture<Void> ready = new CompletableFuture<>();
            runtime.getLoop().execute(() -> {
                if (replica.prepareToApply(index, entry, () -> ready.complete(null))) {
                    replica.apply(index, 1, entry);
                    replica.onBatchApplied();
                    ready.complete(null);
                }
            });
            cluster.await(ready);
            if (replica.getState().hasPartialCommit()) {
                sliceListener.run();
            }
        }
    }

    private <T> T readStoredState(Function<PartitionState, T> reader) {
        return cluster.await(client.submit(() -> {
            try (PartitionState stored = new PartitionState(new PartitionKeys(0), context)) {
                return CompletableFuture.completedFuture(reader.apply(stored));
            }
        }));
    }

    private static long countVertices(PartitionState state) {
        return IntStream.range(0, 10_000)
                .filter(id -> state.getGraph().containsVertex(ElementId.of(id)))
                .count();
    }
}
