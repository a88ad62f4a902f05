package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes join a cluster of four partitions and one index shard, while a client writes and searches. */
class ClusterGrowthTest {
    private static final int VERTEX_COUNT = 400;

    private final IndexCluster cluster = new IndexCluster(4, 4, 1);
    private final Front front = cluster.addFront(true);
    private int writeCount;

    @BeforeEach
    void createVertices() {
        front.applySchema(Front.STRING_INDEX);
        front.addVertices(VERTEX_COUNT, _ -> "even");
    }

    @Test
    void spreadsPostingsOverEightNodes() {
        addIndexNodes(3, 8);

        searchUntil(map -> map.shards().size() == 4 && map.standbyShards().isEmpty());

        assertThat(front.view.getMap().shards())
                .allMatch(shard -> shard.partitions().size() == 1);
        assertThat(front.verify().replicas())
                .extracting(VerificationReport.Replica::node)
                .hasSize(8)
                .doesNotHaveDuplicates();
        front.assertAllReplicasExact();
    }

    @Test
    void deletesReplacedShard() {
        addIndexNodes(3, 4);
        searchUntil(map -> map.shards().size() == 2 && map.standbyShards().isEmpty());
        cluster.runForSeconds(10);

        long keyCount = 0;
        for (int number = 1; number <= 4; number++) {
            try (KeyValueIterator keys =
                    cluster.getRuntime("index" + number).openStore("index").scan(new byte[] {2}, new byte[] {3})) {
                while (keys.next()) {
                    keyCount++;
                }
            }
        }
        assertThat(keyCount).as("stored postings").isEqualTo(2 * VERTEX_COUNT);
        assertThatThrownBy(() -> cluster.simulation.await(
                        front.startCall(cluster.indexNodes.getFirst(), IndexMethods.GET_STATUS, 0)))
                .hasMessageContaining("no replica of shard=0");
    }

    @Test
    void abandonsBuildOnFailedNodeAndReusesItsIdsForOtherPartitions() {
        List<SimulatedNode> added = addIndexNodes(3, 6);
        IndexCluster.HeldMessages _ = cluster.hold(
                IndexMethods.SCAN_POSTINGS, message -> message.getSource().equals(added.getLast()));
        searchUntil(ClusterMap::isBuildingShards);
        assertThat(listNotices()).anyMatch(notice -> notice.startsWith("3 index shards are being built"));
        cluster.runForSeconds(15);
        SimulatedNode first = cluster.indexNodes.getFirst();
        SimulatedNode.DiskImage abandonedDisk = first.captureDisk();
        added.getLast().kill();

        searchUntil(map -> map.shards().size() == 2 && map.standbyShards().isEmpty());
        first.kill();
        first.restoreDisk(abandonedDisk);
        cluster.startIndexNode(first);
        cluster.runForSeconds(5);

        front.assertAllReplicasExact();
    }

    @Test
    void repeatsSearchThatOutlastsItsShard() {
        addIndexNodes(3, 4);
        IndexCluster.HeldMessages scans = cluster.hold(IndexMethods.SCAN_POSTINGS, _ -> true);
        searchUntil(ClusterMap::isBuildingShards);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        VertexQuery query = Front.createQuery(PropertyFilter.of(Front.KEY, Operator.GT, "a"));
        CompletableFuture<List<VertexRecord>> found = front.startRead(
                Duration.ofMinutes(1),
                transaction -> transaction
                        .getReader()
                        .findVertices(transaction.getReader().planSearch(query), 1)
                        .thenCompose(page -> resumed.thenCompose(_ -> page.collectItems(Integer.MAX_VALUE))));
        scans.release();
        searchUntil(map -> map.standbyShards().isEmpty());

        front.getLoop().execute(() -> resumed.complete(null));

        assertThat(Front.getIds(cluster.simulation.await(found)))
                .hasSize(VERTEX_COUNT)
                .doesNotHaveDuplicates();
    }

    @Test
    void reportsStorageNodesThatMustStayEmpty() {
        IntStream.rangeClosed(4, 13)
                .forEach(number -> cluster.startStorageNode(cluster.simulation.addNode("storage" + number)));
        cluster.runForSeconds(5);

        assertThat(listNotices()).anyMatch(notice -> notice.startsWith("1 of the 13 storage nodes must stay empty"));
    }

    private List<SimulatedNode> addIndexNodes(int firstNumber, int lastNumber) {
        List<SimulatedNode> nodes = IntStream.rangeClosed(firstNumber, lastNumber)
                .mapToObj(number -> cluster.simulation.addNode("index" + number))
                .toList();
        nodes.forEach(cluster::startIndexNode);
        return nodes;
    }

    /** Changes one vertex after another to "odd", then to "even" and so on, and checks a search after each write. */
    private void searchUntil(Predicate<ClusterMap> condition) {
        while (!condition.test(front.view.getMap())) {
            assertThat(writeCount).as("%s", front.view.getMap()).isLessThan(1_000);
            String value = writeCount / VERTEX_COUNT % 2 == 0 ? "odd" : "even";
            long id = writeCount++ % VERTEX_COUNT;
            front.set(id, value);
            assertThat(front.find(value).stream().sorted().toList())
                    .isEqualTo(LongStream.rangeClosed(0, id).boxed().toList());
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }

    private List<String> listNotices() {
        return front.run(() -> ClusterOperations.getStatus(front.view)).attention();
    }
}
