package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.transaction.RestoreMarker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Expiry and interrupted drops end in time, whatever the sizes of the edges and the number of drops. */
class VertexRemovalTest {
    private static final SchemaSpec EXPIRY = new SchemaSpec(
            List.of(), List.of(), List.of(new ExpiryRule(ElementType.VERTEX, Front.LABEL, Front.KEY, 60)));
    private static final long OLD_MILLIS = 1_500_000_000_000L;

    private final IndexCluster cluster = new IndexCluster(7, 2, 1);
    private final Front front = cluster.addFront(false);

    /** The first page of edges has both, which exceed one transaction together. */
    @Test
    void expiresVertexWithFewLargeEdges() {
        front.addVertices(2, id -> id == 0 ? OLD_MILLIS : 2 * OLD_MILLIS);
        addEdge(1, 1, 400_000);
        addEdge(2, 16, 1_030_000);
        front.applySchema(EXPIRY);

        front.startExpiry();
        cluster.runForSeconds(10);

        assertThat(listVertexIds()).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void removesAVertexThatExceedsTheRequestMemoryAndReleasesItsClaim(boolean isExpired) {
        front.applySchema(new SchemaSpec(
                List.of(Front.createIndex("number", IndexType.LONG, true)), List.of(), EXPIRY.expiryRules()));
        front.addVertices(2, id -> id == 0 && isExpired ? OLD_MILLIS : 2 * OLD_MILLIS);
        front.write(transaction -> {
            transaction.setProperty(ElementId.of(0), "number", Front.toProperties(7L));
            transaction.setProperty(ElementId.of(0), "body", Front.toProperties("x".repeat(1_000_000)));
        });
        if (!isExpired) {
            front.write(transaction -> transaction.markVertex(ElementId.of(0), false));
        }

        cluster.addFront(false, new LoopConditions(Duration.ofNanos(2_000), Duration.ZERO, 1024, 2 << 20))
                .startExpiry();
        cluster.runForSeconds(25);

        assertThat(listVertexIds()).containsExactly(1L);
        front.write(transaction -> transaction.setProperty(ElementId.of(1), "number", Front.toProperties(7L)));
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void removesAnEdgeThatExceedsTheRequestMemory() {
        addLargeEdge();

        assertThat(dropFirstVertex(2 << 20)).containsExactly(1L);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void removesUniqueValuesThatExceedTheRequestMemory() {
        addLargeUniqueValues();

        assertThat(dropFirstVertex(2 << 20)).containsExactly(1L);
    }

    @Test
    void removesALargeEdgeAndUniqueValuesWithEnoughRequestMemory() {
        addLargeUniqueValues();
        addEdge(1, 2, 1_000_000);

        assertThat(dropFirstVertex(64 << 20)).containsExactly(1L);
    }

    private void addLargeEdge() {
        front.addVertices(2, id -> id);
        addEdge(1, 2, 1_000_000);
    }

    private void addLargeUniqueValues() {
        front.applySchema(Front.createIndex("token", IndexType.STRING, true));
        front.addVertices(2, id -> id);
        front.write(transaction -> transaction.setProperty(
                ElementId.of(0),
                "token",
                IntStream.range(0, 2_000)
                        .mapToObj(index ->
                                Front.toProperties(index + "x".repeat(1_000)).getFirst())
                        .toList()));
    }

    /** Lets a front server with {@code requestMemoryBytes} finish the drop of vertex 0, and returns the ids that remain. */
    private List<Long> dropFirstVertex(int requestMemoryBytes) {
        front.write(transaction -> transaction.markVertex(ElementId.of(0), false));
        cluster.addFront(false, new LoopConditions(Duration.ofNanos(2_000), Duration.ZERO, 1024, requestMemoryBytes))
                .startExpiry();
        cluster.runForSeconds(25);
        return listVertexIds();
    }

    @Test
    void continuesManyInterruptedDropsTogether() {
        front.addVertices(40, id -> id);
        front.startExpiry();
        front.write(
                transaction -> LongStream.range(0, 40).forEach(id -> transaction.markVertex(ElementId.of(id), false)));

        cluster.runForSeconds(25);

        assertThat(listVertexIds()).isEmpty();
    }

    @Test
    void unfinishedRestorePausesExpiryButNoDrop() {
        front.addVertices(2, _ -> OLD_MILLIS);
        front.applySchema(EXPIRY);
        front.write(transaction -> new RestoreMarker(transaction).writeDigest("digest"));
        front.write(transaction -> transaction.markVertex(ElementId.of(0), false));

        front.startExpiry();
        cluster.runForSeconds(25);

        assertThat(listVertexIds()).containsExactly(1L);
        assertThat(front.listExpiryNotices()).singleElement().asString().contains("restore is unfinished");
    }

    /** The priorities are random, so each seed decides anew which front server has the leases at first. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "2, false"})
    void expiresWhileAFrontServerReachesOnlyAMinority(long seed, boolean knowsRule) {
        IndexCluster seeded = new IndexCluster(seed, 6, 1);
        Front healthy = seeded.addFront(false);
        Front isolated = seeded.addFront(false);
        healthy.applySchema(knowsRule ? EXPIRY : new SchemaSpec(List.of(), List.of()));
        healthy.startExpiry();
        isolated.run(isolated.view::getTimestamp);
        isolated.startExpiry();
        seeded.runForSeconds(10);
        SimulatedNode metadataLeader = seeded.getLeader(ClusterMap.METADATA_PARTITION);
        SimulatedNode reachable = seeded.storageNodes.get(seeded.storageNodes.indexOf(metadataLeader) == 0 ? 1 : 0);
        seeded.simulation
                .getNetwork()
                .partition(
                        List.of(isolated.node),
                        seeded.storageNodes.stream()
                                .filter(node -> !node.equals(reachable))
                                .toList());

        healthy.applySchema(EXPIRY);
        healthy.addVertices(100, _ -> OLD_MILLIS);
        seeded.runForSeconds(60);

        assertThat(listVertexIds(healthy)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void expiresWhileAFrontServerRenewsLeasesButCannotScan(long seed) {
        IndexCluster seeded = new IndexCluster(seed, 6, 1);
        Front healthy = seeded.addFront(false);
        Front failing = seeded.addFront(false);
        healthy.applySchema(EXPIRY);
        healthy.startExpiry();
        failing.run(failing.view::getTimestamp);
        failing.startExpiry();
        seeded.runForSeconds(10);
        seeded.hold(
                ExpiryMethods.SCAN,
                message -> message.getSource().equals(failing.node)
                        || message.getTarget().equals(failing.node));

        healthy.addVertices(100, _ -> OLD_MILLIS);
        seeded.runForSeconds(90);

        assertThat(listVertexIds(healthy)).isEmpty();
    }

    private void addEdge(long localId, int propertyCount, int valueLength) {
        Map<String, Object> properties = new TreeMap<>();
        IntStream.range(0, propertyCount).forEach(index -> properties.put("page" + index, "x".repeat(valueLength)));
        EdgeKey key = new EdgeKey(ElementId.of(0), "paid", ElementId.of(1), ElementId.of(localId), true);
        front.write(transaction -> transaction.addEdge(new EdgeRecord(key, properties)));
    }

    private List<Long> listVertexIds() {
        return listVertexIds(front);
    }

    private static List<Long> listVertexIds(Front front) {
        return Front.getIds(front.search(reader -> reader.planSearch(Front.createQuery()), Integer.MAX_VALUE));
    }
}
