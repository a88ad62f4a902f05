package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two replicas have finished one migration. One applied some removals before it, and the other after it. */
class CursorAcrossReplicasTest {
    private static final ElementId HUB = ElementId.of("hub");
    private static final int EDGE_COUNT = 3000;
    private static final int REMOVED_COUNT = 100;
    private static final AdjacencyQuery COUNT =
            AdjacencyQuery.of(Direction.OUT, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.COUNT);

    private final StoreFixture early = createReplica(1, true);
    private final StoreFixture late = createReplica(2, false);

    @Test
    void refusesCursorAtSnapshotWhoseRemovedEdgesWereNotMoved() {
        byte[] cursor = early.readPage(COUNT, HUB, null, 1).cursor();
        byte[] scanCursor = ((ReadResult.EdgeScan) early.read(createScan(null), 1)).cursor();

        assertThatThrownBy(() -> late.readPage(COUNT, HUB, cursor, 1)).hasMessageContaining("RETRYABLE");
        assertThatThrownBy(() -> late.read(createScan(scanCursor), 1)).hasMessageContaining("RETRYABLE");
        assertThatThrownBy(() -> early.readPage(
                        COUNT, HUB, late.readPage(COUNT, HUB, null, 1).cursor(), 1))
                .hasMessageContaining("RETRYABLE");
        assertThat(late.readAllPages(COUNT, HUB, 1, () -> {}).count()).isEqualTo(EDGE_COUNT);
    }

    @Test
    void acceptsCursorAtSnapshotAfterBothMigrations() {
        AdjacencyPage first = early.readPage(COUNT, HUB, null, 2);

        assertThat(first.count() + late.readPage(COUNT, HUB, first.cursor(), 2).count())
                .isEqualTo(EDGE_COUNT - REMOVED_COUNT);
    }

    private static ReadOperation createScan(byte[] cursor) {
        return new ReadOperation.EdgeScan(List.of(), List.of(), 1000, cursor);
    }

    private static StoreFixture createReplica(long seed, boolean migratesFirst) {
        StoreFixture fixture = new StoreFixture(seed, 64 << 20);
        List<EdgeRecord> edges = LongStream.range(0, EDGE_COUNT)
                .mapToObj(time -> new EdgeRecord(
                        new EdgeKey(HUB, "paid", ElementId.of(time), ElementId.of(1), false), Map.of("time", time)))
                .toList();
        edges.forEach(edge -> fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edge)));
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        fixture.simulation.runUntil(() -> !migratesFirst || !fixture.graph.isMigratingEdgeOrder());
        edges.subList(0, REMOVED_COUNT)
                .forEach(edge -> fixture.commit(2, new Mutation.RemoveEdge(Direction.OUT, edge)));
        fixture.simulation.runUntil(() -> !fixture.graph.isMigratingEdgeOrder());
        return fixture;
    }
}
