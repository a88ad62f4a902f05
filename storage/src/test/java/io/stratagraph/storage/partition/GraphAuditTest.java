package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.audit.AuditReport;
import io.stratagraph.protocol.audit.Difference.Kind;
import io.stratagraph.protocol.audit.GraphAudit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits random parts of edges and of unique values, which no front server would, and audits the result. */
class GraphAuditTest {
    private static final int ELEMENT_COUNT = 400;
    private static final IndexDefinition INDEX =
            new IndexDefinition(0, StorageClient.LABEL, StorageClient.KEY, IndexType.LONG, true, 0);

    private final List<Mutation> mutations = new ArrayList<>();
    private final Map<Kind, Long> expectedCounts = new EnumMap<>(Kind.class);
    private int expectedEdgeCount;
    private int expectedClaimCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void findsAndRepairsEveryDifference(long seed) {
        StorageCluster cluster = new StorageCluster(seed);
        StorageClient client = cluster.addClient();
        client.setSchema(new Schema(1, 1, List.of(INDEX), List.of(new EdgeOrder("paid", "amount"))));
        RandomGenerator random = cluster.simulation.getRandom();
        for (long number = 0; number < ELEMENT_COUNT; number++) {
            addValueParts(random, number);
            addEdgeParts(random, number);
        }
        addEdgesWithOneId();
        client.commit(mutations.toArray(Mutation[]::new));
        // Odd seeds audit the state store, and even ones the changes that are still in memory.
        cluster.runForMillis(seed % 2 * 5000);

        AuditReport found = cluster.await(client.submit(() -> GraphAudit.verifyGraph(client.runtime, client.view)));
        AuditReport repaired =
                cluster.await(client.submit(() -> GraphAudit.repairGraph(client.runtime, client.view, () -> {})));
        AuditReport remaining = cluster.await(client.submit(() -> GraphAudit.verifyGraph(client.runtime, client.view)));

        // Of two holders without a claim, one becomes the second holder only when the other is repaired.
        assertThat(found.countDifferences()).isEqualTo(repaired.countDifferences());
        assertThat(found.examples()).hasSize(AuditReport.MAX_EXAMPLE_COUNT);
        assertThat(repaired.differenceCounts()).isEqualTo(expectedCounts);
        assertThat(remaining.examples()).isEmpty();
        assertThat(remaining.edgeHalfCount()).isEqualTo(2L * expectedEdgeCount);
        assertThat(remaining.claimCount()).isEqualTo(expectedClaimCount);
    }

    /** Creates the vertex {@code number}, and any subset of a claim of that value, its owner and another holder. */
    private void addValueParts(RandomGenerator random, long number) {
        mutations.add(new Mutation.CreateVertex(new VertexRecord(ElementId.of(number), "merchant", Map.of())));
        ElementId owner = ElementId.of("owner" + number);
        boolean hasClaim = random.nextBoolean();
        boolean hasOwner = random.nextBoolean();
        boolean hasOtherHolder = random.nextBoolean();
        if (hasClaim) {
            ClaimKey key =
                    INDEX.deriveClaimKeys(List.of(PropertyValue.of(number))).getFirst();
            mutations.add(new Mutation.PutClaim(key, ElementId.CODEC.toBytes(owner), 0));
        }
        if (hasOwner) {
            mutations.add(StorageClient.createVertex(owner, number));
        }
        if (hasOtherHolder) {
            mutations.add(StorageClient.createVertex(ElementId.of("other" + number), number));
        }
        expectIf(hasClaim && !hasOwner, Kind.CLAIM_WITHOUT_HOLDER);
        expectIf((hasOwner || hasOtherHolder) && !(hasClaim && hasOwner), Kind.HOLDER_WITHOUT_CLAIM);
        expectIf(hasOwner && hasOtherHolder, Kind.SECOND_HOLDER);
        expectedClaimCount += hasOwner || hasOtherHolder ? 1 : 0;
    }

    /** Few vertices give parallel edges, and vertex -1 does not exist. */
    private void addEdgeParts(RandomGenerator random, long number) {
        long source = random.nextLong(-1, 8);
        long target = random.nextLong(-1, 8);
        EdgeKey key = new EdgeKey(
                ElementId.of(source),
                random.nextBoolean() ? "paid" : "knows",
                ElementId.of(target),
                ElementId.of(number),
                false);
        List<Map<String, Object>> choices = List.of(
                Map.of(), Map.of("amount", 1L, "note", "a"), Map.of("amount", 1L, "note", "b"), Map.of("amount", 2.5));
        List<EdgeRecord> halves = new ArrayList<>();
        for (Direction half : List.of(Direction.OUT, Direction.IN)) {
            if (random.nextInt(4) > 0) {
                halves.add(new EdgeRecord(key, choices.get(random.nextInt(choices.size()))));
                mutations.add(new Mutation.AddEdge(half, halves.getLast()));
            }
        }
        if (!halves.isEmpty()) {
            boolean hasVertices = source >= 0 && target >= 0;
            expectIf(!hasVertices, Kind.EDGE_WITHOUT_VERTEX);
            expectIf(
                    hasVertices && (halves.size() == 1 || !halves.getFirst().equals(halves.getLast())),
                    Kind.UNMATCHED_EDGE_HALF);
            expectedEdgeCount += hasVertices ? 1 : 0;
        }
    }

    /** Two whole edges have an id whose claim names a third. */
    private void addEdgesWithOneId() {
        List<EdgeKey> keys = LongStream.range(0, 3)
                .mapToObj(target ->
                        new EdgeKey(ElementId.of(0), "paid", ElementId.of(target), ElementId.of("shared"), true))
                .toList();
        mutations.add(new Mutation.PutClaim(
                ClaimKey.forEdgeId(ElementId.of("shared")), EdgeKey.CODEC.toBytes(keys.getFirst()), 0));
        for (EdgeKey key : keys.subList(1, 3)) {
            mutations.add(new Mutation.AddEdge(Direction.OUT, new EdgeRecord(key, Map.of("amount", 7L))));
            mutations.add(new Mutation.AddEdge(Direction.IN, new EdgeRecord(key, Map.of("amount", 7L))));
        }
        List.of(Kind.CLAIM_WITHOUT_HOLDER, Kind.HOLDER_WITHOUT_CLAIM, Kind.SECOND_HOLDER)
                .forEach(kind -> expectIf(true, kind));
        expectedEdgeCount++;
        expectedClaimCount++;
    }

    private void expectIf(boolean condition, Kind kind) {
        expectedCounts.merge(kind, condition ? 1L : 0L, Long::sum);
    }
}
