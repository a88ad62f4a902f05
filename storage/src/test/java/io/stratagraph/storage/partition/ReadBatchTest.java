package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.extractValue;
import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.ResultDecoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which reads of a batch are served at once, and which pending writes they wait for, on a leader and on a follower. */
class ReadBatchTest {
    private static final int[] BOTH = {0, 1};
    private static final ReadOperation READ_VERTEX = new ReadOperation.Vertices(VertexQuery.WHOLE, List.of());

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId first = client.addVertex(0, 10);
    private final ElementId second = client.addVertex(0, 20);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsOnlyTheReadOfAPendingWriteLate(boolean isLeader) {
        TransactionKey key = client.createKey();
        TransactionStatus.Prepared prepared =
                (TransactionStatus.Prepared) client.prepare(key, BOTH, setValue(first, 11));

        Map<Integer, ReadResult> results = readBatch(isLeader, READ_VERTEX, first, second);

        assertThat(results).containsOnlyKeys(1);
        assertThat(extractValue(results.get(1))).isEqualTo(20L);
        client.resolve(0, key, prepared.minCommitTimestamp());
        cluster.simulation.runUntil(() -> results.size() == 2);
        assertThat(extractValue(results.get(0))).isEqualTo(11L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void limitedReadWaitsOnlyForAPendingEdgeWithinItsLimit(boolean isLeader) {
        client.commit(addEdge(100), addEdge(200), addEdge(400));
        readBatch(isLeader, readNeighbors(2), first);
        client.prepare(client.createKey(), BOTH, addEdge(300));

        assertThat(readBatch(isLeader, readNeighbors(3), first)).isEmpty();
        assertThat(readBatch(isLeader, readNeighbors(4), first)).isEmpty();
        ReadResult result = readBatch(isLeader, readNeighbors(2), first).get(0);
        assertThat(ResultDecoder.decodeResults(result, AdjacencyPage.CODEC)
                        .getFirst()
                        .neighbors())
                .containsExactly(ElementId.of(100), ElementId.of(200));
    }

    private Map<Integer, ReadResult> readBatch(boolean isLeader, ReadOperation template, ElementId... ids) {
        SimulatedNode leader = cluster.getLeader(0);
        SimulatedNode target = isLeader ? leader : cluster.getOtherNodes(leader).getFirst();
        Map<Integer, ReadResult> results = client.startBatch(target, template, client.getTimestamp(), ids);
        cluster.runForMillis(100);
        return results;
    }

    private Mutation addEdge(long target) {
        EdgeKey key = new EdgeKey(first, "paid", ElementId.of(target), ElementId.of(0), false);
        return new Mutation.AddEdge(Direction.OUT, new EdgeRecord(key, Map.of()));
    }

    private static ReadOperation readNeighbors(int limit) {
        return new ReadOperation.Adjacency(
                AdjacencyQuery.of(Direction.OUT, List.of("paid"), limit, AdjacencyQuery.Output.NEIGHBORS),
                List.of(),
                null);
    }
}
