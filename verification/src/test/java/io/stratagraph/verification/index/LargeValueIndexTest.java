package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.simulation.SimulatedMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes over vertices whose values are large or many. */
@Tag("slow")
class LargeValueIndexTest {
    private final IndexCluster cluster = new IndexCluster(3, 2, 1);
    private final Front front = cluster.addFront(false);

    /** The values of the vertices interleave in key order, and those of one vertex exceed a transaction's limit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimsManyValuesPerVertexInBoundedTransactions(boolean isUpgrade) {
        SchemaSpec.Index index = Front.createIndex(KEY, IndexType.DOUBLE, true);
        if (isUpgrade) {
            front.installLiteralSchema(index);
        }
        front.addVertices(3, id -> id + 0.5);
        for (int id = 0; id < 3; id++) {
            int offset = id;
            front.set(
                    id,
                    IntStream.range(0, 9000)
                            .mapToObj(number -> 3 * number + offset + 0.5)
                            .toArray());
        }
        long startCount = front.getCommitCount();

        if (isUpgrade) {
            front.startUpgrader();
            cluster.simulation.runUntil(front::isUpgraded);
        } else {
            assertThat(front.applySchema(index)).isEmpty();
        }

        assertThat(front.getCommitCount() - startCount).isBetween(4L, 40L);
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
        assertThat(front.find(26_999.5)).containsExactly(2L);
    }

    @Test
    void findsDuplicateAfterBatchesThatEndedBySize() {
        front.addVertices(60, id -> "%02d".formatted(Math.min(id, 58)) + "x".repeat(100_000));
        SchemaSpec.Index index = Front.createIndex(KEY, IndexType.STRING, true);

        assertThat(front.applySchema(index))
                .singleElement()
                .asString()
                .hasSizeLessThan(1000)
                .contains("58 and 59");

        front.set(59, "last");
        long startCount = front.getCommitCount();
        assertThat(front.applySchema(index)).isEmpty();
        assertThat(front.getCommitCount() - startCount).isGreaterThan(4);
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
    }

    @Test
    void sortsLargeVerticesOfASecondIndexAndReturnsThemInBoundedPages() {
        front.applySchema(
                Front.createIndex(KEY, IndexType.LONG, false), Front.createIndex("kind", IndexType.STRING, false));
        front.addVertices(3000, id -> id);
        List<PropertyValue> body = Front.toProperties("x".repeat(100_000));
        LongStream.range(0, 300)
                .forEach(id -> front.write(transaction -> {
                    transaction.setProperty(ElementId.of(id), "body", body);
                    transaction.setProperty(ElementId.of(id), "kind", Front.toProperties("large"));
                }));
        VertexQuery query = Front.createQuery(
                PropertyFilter.of(KEY, Operator.GTE, 10), PropertyFilter.of("kind", Operator.EQ, "large"));

        List<List<VertexRecord>> pages = new ArrayList<>();
        front.read(transaction -> transaction
                .getReader()
                .findVertices(
                        transaction.getReader().planOrderedSearch(query, new PropertyOrder(KEY, true), true), 1000)
                .thenCompose(page -> page.visitPages(pages::add)));

        assertThat(pages.stream().map(List::size)).allMatch(size -> size < 100);
        List<VertexRecord> vertices = pages.stream().flatMap(List::stream).toList();
        assertThat(Front.getIds(vertices))
                .isEqualTo(LongStream.range(10, 300).boxed().toList().reversed());
        assertThat(vertices.stream().allMatch(vertex -> vertex.getValues("body").equals(body)))
                .isTrue();
    }

    @Test
    void returnsLargeVerticesInBoundedPages() {
        front.applySchema(Front.createIndex(KEY, IndexType.LONG, false));
        front.addVertices(300, id -> id);
        List<PropertyValue> body = Front.toProperties("x".repeat(100_000));
        LongStream.range(0, 300)
                .forEach(id -> front.write(transaction -> transaction.setProperty(ElementId.of(id), "body", body)));
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.GTE, 0));
        List<List<Long>> pages = new ArrayList<>();

        front.read(transaction -> transaction
                .getReader()
                .findVertices(
                        transaction.getReader().planOrderedSearch(query, new PropertyOrder(KEY, false), true), 1000)
                .thenCompose(page -> page.visitPages(vertices -> pages.add(Front.getIds(vertices)))));

        assertThat(pages).allMatch(page -> page.size() < 100);
        assertThat(pages.stream().flatMap(List::stream))
                .isEqualTo(LongStream.range(0, 300).boxed().toList());
    }

    /** The writes during the page have 1 MB each, and a build defers at most 16 MiB. */
    @ParameterizedTest
    @CsvSource({"10, false", "20, true"})
    void readsAPageAgainOnlyIfTooManyBytesWereDeferred(int writeCount, boolean expectsSecondRead) {
        IndexCluster singlePartition = new IndexCluster(3, 1, 1);
        Front writer = singlePartition.addFront(false);
        writer.applySchema(Front.STRING_INDEX);
        writer.addVertices(writeCount, _ -> "old");
        IndexCluster.HeldMessages pages =
                singlePartition.hold(IndexMethods.SCAN_POSTINGS, message -> !message.isRequest());
        writer.startCall(singlePartition.indexNodes.getFirst(), IndexMethods.REBUILD, 0);
        singlePartition.simulation.runUntil(() -> !pages.messages().isEmpty());
        for (int id = 0; id < writeCount; id++) {
            writer.set(id, "x".repeat(1_000_000));
        }
        singlePartition.runForSeconds(1);

        IndexCluster.HeldMessages requests =
                singlePartition.hold(IndexMethods.SCAN_POSTINGS, SimulatedMessage::isRequest);
        pages.release();
        singlePartition.runForSeconds(1);
        requests.release();
        singlePartition.waitUntilReady();

        assertThat(!requests.messages().isEmpty()).isEqualTo(expectsSecondRead);
        writer.assertAllReplicasExact();
        assertThat(writer.find("old")).isEmpty();
    }

    @Test
    void boundsRetiredPostingsOfAllIndexesTogether() {
        List<String> keys =
                IntStream.range(0, 12).mapToObj(number -> "key" + number).toList();
        front.applySchema(keys.stream()
                .map(key -> Front.createIndex(key, IndexType.STRING, false))
                .toArray(SchemaSpec.Index[]::new));
        front.addVertices(1, _ -> "");

        for (int round = 0; round < 40; round++) {
            List<PropertyValue> values = Front.toProperties(round + "x".repeat(20_000));
            front.write(transaction -> keys.forEach(key -> transaction.setProperty(ElementId.of(0), key, values)));
        }
        cluster.runForSeconds(3);

        assertThat(cluster.getRuntime("index1")
                        .getMeterRegistry()
                        .get("stratagraph.index.retired.bytes")
                        .gauge()
                        .value())
                .isBetween(1e6, 2.5e6);
        front.assertAllReplicasExact();
    }
}
