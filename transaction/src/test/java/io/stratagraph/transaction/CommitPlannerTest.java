package io.stratagraph.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.FeatureVersion;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.MetadataProtocol.Grant;
import io.stratagraph.protocol.cluster.MetadataProtocol.TimestampResponse;
import io.stratagraph.protocol.cluster.MetadataProtocol.Voter;
import io.stratagraph.protocol.cluster.NodeConfig;
import io.stratagraph.protocol.cluster.NodeInfo;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionPlacement;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The transaction has read two stored accounts, and planning must need no further read. */
class CommitPlannerTest {
    private static final ElementId BUYER = ElementId.of(1);
    private static final ElementId SELLER = ElementId.of(2);
    private static final Schema SCHEMA =
            new Schema(1, 1, List.of(new IndexDefinition(0, "account", "risk", IndexType.LONG, false, 0)), List.of());

    private final GraphTransaction transaction = beginTransaction();

    @Test
    void requiresBothEndpointsOfANewEdge() {
        EdgeRecord edge = createEdge(5);
        transaction.addEdge(edge);

        assertThat(planMutations())
                .containsExactly(new Mutation.AddEdge(Direction.OUT, edge), new Mutation.AddEdge(Direction.IN, edge));
        assertThat(listConditions())
                .containsExactlyInAnyOrder(
                        new ReadCondition.VertexExistence(BUYER), new ReadCondition.VertexExistence(SELLER));
    }

    @Test
    void overwritesAPropertyBlindlyButValidatesItsRemoval() {
        transaction.setProperty(BUYER, "risk", List.of(PropertyValue.of(1L)));
        transaction.setProperty(BUYER, "note", List.of());

        assertThat(planMutations()).hasSize(2).hasOnlyElementsOfType(Mutation.SetProperty.class);
        assertThat(listConditions())
                .containsExactlyInAnyOrder(
                        new ReadCondition.VertexExistence(BUYER), new ReadCondition.Property(BUYER, "note"));
    }

    @Test
    void ordersRemovalsBeforeCreationsBeforeAdditions() {
        EdgeRecord stored = createEdge(5);
        VertexRecord created = new VertexRecord(ElementId.of(3), "account", Map.of());
        transaction.addVertex(created, true);
        transaction.updateEdge(stored, Map.of("amount", 6));

        assertThat(planMutations())
                .containsExactly(
                        new Mutation.RemoveEdge(Direction.OUT, stored),
                        new Mutation.RemoveEdge(Direction.IN, stored),
                        new Mutation.CreateVertex(created),
                        new Mutation.AddEdge(Direction.OUT, createEdge(6)),
                        new Mutation.AddEdge(Direction.IN, createEdge(6)));
        assertThat(listConditions())
                .contains(
                        new ReadCondition.EdgeHalf(Direction.OUT, stored.key()),
                        new ReadCondition.EdgeHalf(Direction.IN, stored.key()));
    }

    @Test
    void rejectsAValueThatDoesNotFitTheIndexOfTheStoredLabel() {
        transaction.setProperty(BUYER, "risk", List.of(PropertyValue.of("high")));

        assertThatThrownBy(this::planMutations)
                .hasMessageContaining("risk")
                .hasCauseInstanceOf(StratagraphException.class);
    }

    private List<Mutation> planMutations() {
        return new CommitPlanner(transaction).planMutations().getNow(null);
    }

    private List<ReadCondition> listConditions() {
        return transaction.getWriteState().reads().collectConditions();
    }

    private static EdgeRecord createEdge(int amount) {
        return new EdgeRecord(new EdgeKey(BUYER, "paid", SELLER, ElementId.of(9), false), Map.of("amount", amount));
    }

    /** The only node grants a timestamp and a cluster map to itself. */
    private static GraphTransaction beginTransaction() {
        Simulation simulation = new Simulation(1);
        SimulatedNode node = simulation.addNode("a");
        NodeRuntime runtime = node.start();
        List<String> names = List.of("a");
        ClusterMap map = ClusterMap.EMPTY
                .withVersion(1)
                .withFeatureVersion(FeatureVersion.LATEST)
                .withSchema(SCHEMA)
                .withSlots(SlotTable.divideEvenly(1))
                .withPlacements(
                        ClusterMap.EMPTY.metadata(),
                        List.of(new PartitionPlacement(0, names, names, List.of())),
                        List.of());
        Grant grant = new Grant(1, List.of(new Voter("a", 1, 0)), map);
        runtime.getRpc()
                .register(
                        MetadataProtocol.GET_TIMESTAMP,
                        (_, _) -> CompletableFuture.completedFuture(new TimestampResponse(1, 1, 1, grant, List.of())));
        ClusterView view = new ClusterView(
                runtime,
                new NodeConfig(
                        new NodeInfo("a", NodeRole.FRONT, node.getAddress(), node.getAddress(), ""),
                        Map.of("a", node.getAddress()),
                        ClusterShape.of(1, 1, 1),
                        0));
        GraphTransaction transaction = simulation.await(Futures.callOnLoop(
                runtime.getLoop(),
                () -> new TransactionManager(runtime, view)
                        .begin(
                                GraphTransaction.Mode.WRITE,
                                runtime.getLoop().getNanos() + TimeUnit.SECONDS.toNanos(10))));
        transaction
                .getWriteState()
                .cache()
                .addVertices(List.of(
                        new VertexRecord(BUYER, "account", Map.of()), new VertexRecord(SELLER, "account", Map.of())));
        return transaction;
    }

    @Test
    void limitsTheClaimsOfSeveralVerticesButNotThoseOfOneDroppedVertex() {
        transaction.dropVertex(BUYER);
        for (int count = 0; count <= TransactionLimits.MAX_READ_CONDITION_COUNT; count++) {
            transaction.registerRead(new ReadCondition.Claim(ClaimKey.forMatch(count)));
        }
        transaction.dropVertex(SELLER);

        assertThatThrownBy(() -> transaction.registerRead(new ReadCondition.Claim(ClaimKey.forMatch(-1))))
                .hasMessageContaining("maxReadConditionCount");
    }
}
