package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.extractValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.simulation.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads on a leader and on a follower, between the decision of a transaction and the replication of that decision. */
class DecidedCommitTest {
    private static final int PARTITION = 1;
    private static final int[] PARTICIPANTS = {0, PARTITION};
    private static final ReadOperation READ_VERTEX = new ReadOperation.Vertices(VertexQuery.WHOLE, List.of());

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId vertex = client.addVertex(PARTITION, 10);
    private final SimulatedNode leader = cluster.getLeader(PARTITION);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void includesACommitFromItsTimestampOn(boolean readsLeader) {
        TransactionKey key = prepareWrite(setValue(vertex, 11));
        long earlierTimestamp = client.getTimestamp();
        long commitTimestamp = client.getTimestamp();
        cluster.holdRaftMessages(leader, cluster.nodes);
        Map<Integer, ReadResult> earlierResults = startRead(readsLeader, earlierTimestamp);
        Map<Integer, ReadResult> results = startRead(readsLeader, commitTimestamp);
        assertThat(earlierResults).isEmpty();
        assertThat(results).isEmpty();

        resolveWrite(key, commitTimestamp);

        assertThat(extractValue(earlierResults.get(0))).isEqualTo(10L);
        assertThat(extractValue(results.get(0))).isEqualTo(11L);
        assertThat(extractValue(startRead(readsLeader, client.getTimestamp()).get(0)))
                .isEqualTo(11L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void returnsTheWriteWithTheHighestCommitTimestamp(boolean readsLeader) {
        TransactionKey firstKey = prepareWrite(setValue(vertex, 11));
        TransactionKey secondKey = prepareWrite(setValue(vertex, 12));
        TransactionKey thirdKey = prepareWrite(setValue(vertex, 13));
        cluster.holdRaftMessages(leader, cluster.nodes);

        resolveWrite(firstKey, client.getTimestamp());
        resolveWrite(thirdKey, client.getTimestamp());
        resolveWrite(secondKey, client.getTimestamp());

        assertThat(extractValue(startRead(readsLeader, client.getTimestamp()).get(0)))
                .isEqualTo(12L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsUntilAnAbortIsApplied(boolean readsLeader) {
        assertReadWaitsForApply(readsLeader, setValue(vertex, 11), false, 10L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsUntilADropIsApplied(boolean readsLeader) {
        assertReadWaitsForApply(readsLeader, new Mutation.DropVertex(vertex), true, null);
    }

    private void assertReadWaitsForApply(boolean readsLeader, Mutation mutation, boolean commits, Long expectedValue) {
        TransactionKey key = prepareWrite(mutation);
        long timestamp = client.getTimestamp();
        StorageCluster.HeldMessages entries = cluster.holdRaftMessages(leader, cluster.nodes);
        Map<Integer, ReadResult> results = startRead(readsLeader, timestamp);

        resolveWrite(key, commits ? timestamp : ResolveRequest.ABORTED);

        assertThat(results).isEmpty();
        entries.release();
        cluster.runForMillis(20);
        assertThat(extractValue(results.get(0))).isEqualTo(expectedValue);
    }

    /** Also renews the lease, and waits until the followers have applied the prepare record. */
    private TransactionKey prepareWrite(Mutation mutation) {
        cluster.await(client.startRead(vertex, VertexQuery.LABEL, client.getTimestamp()));
        TransactionKey key = client.createKey();
        client.prepare(key, PARTICIPANTS, mutation);
        cluster.runForMillis(20);
        return key;
    }

    private void resolveWrite(TransactionKey key, long commitTimestamp) {
        client.resolve(PARTITION, key, commitTimestamp);
        cluster.runForMillis(20);
    }

    private Map<Integer, ReadResult> startRead(boolean readsLeader, long readTimestamp) {
        SimulatedNode target =
                readsLeader ? leader : cluster.getOtherNodes(leader).getLast();
        Map<Integer, ReadResult> results = client.startBatch(target, READ_VERTEX, readTimestamp, vertex);
        cluster.runForMillis(20);
        return results;
    }
}
