package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.transaction.GraphTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Index replicas pull at the fresh timestamp, and so are fresh before searches take it as their stable one. */
class SearchAheadTest {
    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Front front = cluster.addFront(false);

    SearchAheadTest() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(3, id -> "value" + id);
    }

    @Test
    void frequentSearchesWaitForNoPull() {
        searchRepeatedly(300, Duration.ofMillis(1));
        cluster.hold(IndexMethods.PULL, _ -> true);

        searchRepeatedly(10, Duration.ofMillis(1));
    }

    @Test
    void rareSearchesAnnounceNothing() {
        IndexCluster.HeldMessages announcements = cluster.hold(IndexMethods.ANNOUNCE_TIMESTAMP, _ -> true);

        searchRepeatedly(10, Duration.ofMillis(200));

        assertThat(announcements.messages()).isEmpty();
    }

    /** Each announcement would delay the pull that the next search at the latest snapshot waits for. */
    @Test
    void sequentialSearchesOfAnInteractiveTransactionAnnounceNothing() {
        cluster.runForSeconds(2);
        GraphTransaction transaction = front.beginTransaction();
        VertexQuery query = Front.createQuery(PropertyFilter.of(Front.KEY, Operator.EQ, "value1"));
        IndexCluster.HeldMessages announcements = cluster.hold(IndexMethods.ANNOUNCE_TIMESTAMP, _ -> true);

        for (int index = 0; index < 100; index++) {
            // A session checks its claim in a write transaction before each request.
            front.write(_ -> {});
            List<VertexRecord> hits =
                    front.run(() -> Front.search(transaction, reader -> reader.planSearch(query), Integer.MAX_VALUE));
            assertThat(Front.getIds(hits)).containsExactly(1L);
        }

        assertThat(announcements.messages().size()).isZero();
    }

    @Test
    void frequentSearchesFindEachAcknowledgedWrite() {
        for (int round = 0; round < 10; round++) {
            searchRepeatedly(20, Duration.ofMillis(1));
            front.set(0, "round" + round);

            assertThat(front.find("round" + round)).containsExactly(0L);
        }
    }

    private void searchRepeatedly(int count, Duration interval) {
        for (int index = 0; index < count; index++) {
            cluster.simulation.runFor(interval);
            assertThat(front.find("value1")).containsExactly(1L);
        }
    }
}
