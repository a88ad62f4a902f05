package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.createVertex;
import static io.stratagraph.storage.partition.StorageClient.readValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotRange;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.RpcMethod;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends partition 1 the requests of a front server whose cluster map has other slot ranges. */
class SlotOwnershipTest {
    private static final int PARTITION = 1;

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId own = client.addVertex(PARTITION, 10);
    private final SlotRange ownSlots = client.view.getMap().slots().getRange(PARTITION);

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void refusesReadsAndPreparesOfAForeignKey(int otherPartition) {
        ElementId foreign = client.addVertex(otherPartition, 20);
        ReadOperation read = new ReadOperation.Vertices(VertexQuery.WHOLE, List.of(own, foreign));
        ReadBatch batch =
                new ReadBatch(PARTITION, client.getEpoch(), ReadBatch.encodeRead(read, client.getTimestamp()));

        assertThat(callLeader(StorageMethods.READ_BATCH, batch)).isInstanceOf(ReadResult.Refused.class);
        assertThat(sendRead(read, null)).isInstanceOf(ReadResult.Refused.class);
        assertThat(getAbortReason(List.of(), createVertex(foreign, 1))).isEqualTo(AbortReason.WRONG_PARTITION);
        assertThat(getAbortReason(List.of(readValue(foreign)), setValue(own, 1)))
                .isEqualTo(AbortReason.WRONG_PARTITION);
        assertThat(client.read(own)).isEqualTo(10L);
    }

    @Test
    void refusesAScanThatExpectsOtherSlots() {
        ReadOperation scan = new ReadOperation.VertexScan(VertexQuery.WHOLE, 10, null);

        assertThat(sendRead(scan, ownSlots)).isInstanceOf(ReadResult.VertexScan.class);
        assertThat(sendRead(scan, new SlotRange(ownSlots.start(), ownSlots.end() + 1)))
                .isInstanceOf(ReadResult.Refused.class);
    }

    private ReadResult sendRead(ReadOperation operation, SlotRange scannedSlots) {
        return callLeader(
                StorageMethods.READ,
                new ReadRequest(PARTITION, client.getEpoch(), client.getTimestamp(), operation, scannedSlots));
    }

    private <Q> ReadResult callLeader(RpcMethod<Q, ReadBatchResponse> method, Q request) {
        List<ReadResult> results = new ArrayList<>();
        cluster.await(client.call(cluster.getLeader(PARTITION), method, request))
                .forEachResult((result, _) -> results.add(result));
        return results.getFirst();
    }

    private AbortReason getAbortReason(List<ReadCondition> conditions, Mutation mutation) {
        TransactionStatus status = cluster.await(
                client.startPrepare(PARTITION, client.createKey(), new int[] {PARTITION}, conditions, mutation));
        return ((TransactionStatus.Aborted) status).reason();
    }
}
