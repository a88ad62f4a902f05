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
import io.stratagraph.storage.AnswerDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which reads of a batch are served at once, and which pending writes they wait for. */
class ReadBatchTest {
    private static final int[] BOTH = {0, 1};
    private static final ReadOperation READ_VERTEX = new ReadOperation.Vertices(VertexQuery.WHOLE, List.of());

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();
    private final ElementId first = client.addVertex(0, 10);
    private final ElementId second = client.addVertex(0, 20);

    @Test
    void defersOnlyTheReadOfAPendingWrite() {
        client.read(first);
        client.read(second);
        client.prepare(client.createKey(), BOTH, setValue(first, 11));

        List<ReadResult> results = cluster.await(client.startBatch(READ_VERTEX, client.getTimestamp(), first, second));

        assertThat(results.getFirst()).isInstanceOf(ReadResult.Deferred.class);
        assertThat(extractValue(results.getLast())).isEqualTo(20L);
    }

    @Test
    void singleReadWaitsForAPendingWrite() {
        TransactionKey key = client.createKey();
        TransactionStatus.Prepared prepared =
                (TransactionStatus.Prepared) client.prepare(key, BOTH, setValue(first, 11));
        CompletableFuture<List<ReadResult>> read = client.startBatch(READ_VERTEX, client.getTimestamp(), first);
        cluster.runForMillis(100);
        assertThat(read).isNotDone();

        client.resolve(0, key, prepared.minCommitTimestamp());

        assertThat(extractValue(cluster.await(read).getFirst())).isEqualTo(11L);
    }

    @Test
    void limitedReadWaitsOnlyForAPendingEdgeWithinItsLimit() {
        client.commit(addEdge(100), addEdge(200), addEdge(400));
        client.prepare(client.createKey(), BOTH, addEdge(300));

        CompletableFuture<List<ReadResult>> two = client.startBatch(readNeighbors(2), client.getTimestamp(), first);
        CompletableFuture<List<ReadResult>> three = client.startBatch(readNeighbors(3), client.getTimestamp(), first);
        CompletableFuture<List<ReadResult>> four = client.startBatch(readNeighbors(4), client.getTimestamp(), first);
        cluster.runForMillis(100);

        assertThat(three).isNotDone();
        assertThat(four).isNotDone();
        ReadResult result = cluster.await(two).getFirst();
        assertThat(AnswerDecoder.decodeAnswers(result, AdjacencyPage.CODEC)
                        .getFirst()
                        .neighbors())
                .containsExactly(ElementId.of(100), ElementId.of(200));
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
