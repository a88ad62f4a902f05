package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.transaction.GraphTransaction;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write commits at its first snapshot beside a stream of writes whose shared locks on what it changes always overlap. */
class WriterStarvationTest {
    private static final int VERTEX_COUNT = 12;
    private static final int UPDATE_COUNT = 5;
    private static final long READER_PERIOD_NANOS = 200_000;
    private static final long FLAGGED = -1;
    private static final ElementId ACCOUNT = ElementId.of(0);

    private final IndexCluster cluster = new IndexCluster(1, 4, 1);
    private final Front front = cluster.addFront(false);
    private final Front readerFront = cluster.addFront(false);
    private long nextId = VERTEX_COUNT;
    private int readerCommitCount;

    @ParameterizedTest
    @CsvSource({
        "false, false, 1",
        "false, false, 12",
        "false, true, 1",
        "true, false, 1",
        "true, false, 12",
        "true, true, 1"
    })
    void commitsBesideOverlappingReaders(boolean readersSearch, boolean writerSearches, int writtenVertexCount) {
        front.applySchema(Front.createIndex(KEY, IndexType.LONG, false));
        front.addVertices(VERTEX_COUNT, id -> id);
        startReaders(readersSearch);

        for (int update = 0; update < UPDATE_COUNT; update++) {
            int earlierCommitCount = readerCommitCount;
            cluster.simulation.runFor(Duration.ofMillis(40));
            assertThat(readerCommitCount).isGreaterThan(earlierCommitCount);
            GraphTransaction transaction = front.beginTransaction();
            if (writerSearches) {
                front.run(() -> searchValue(transaction, VERTEX_COUNT));
            }
            for (long id = 0; id < writtenVertexCount; id++) {
                transaction.setProperty(ElementId.of(id), KEY, Front.toProperties(id == 0 ? FLAGGED : id));
            }

            assertThat(front.tryCommit(transaction)).as("update=%d", update).isTrue();
            front.set(0, 0L);
        }
    }

    private void startReaders(boolean searches) {
        readerFront
                .startTransaction(transaction -> {
                    for (int count = 0; count < 2; count++) {
                        transaction.addVertex(new VertexRecord(ElementId.of(nextId++), "payment", Map.of()), false);
                    }
                    if (searches) {
                        return searchValue(transaction, FLAGGED);
                    }
                    transaction.registerRead(new ReadCondition.Property(ACCOUNT, KEY));
                    return CompletableFuture.completedFuture(null);
                })
                .thenRun(() -> readerCommitCount++);
        cluster.simulation.schedule(READER_PERIOD_NANOS, () -> startReaders(searches));
    }

    private static CompletableFuture<Void> searchValue(GraphTransaction transaction, long value) {
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.EQ, value));
        return Front.search(transaction, reader -> reader.planSearch(query), 2).thenAccept(_ -> {});
    }
}
