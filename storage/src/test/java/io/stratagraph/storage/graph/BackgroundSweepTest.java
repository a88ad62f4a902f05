package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sweeps over values so large that a step must end long before its key limit, and still reach the last key. */
class BackgroundSweepTest {
    private static final int VALUE_COUNT = 100;
    private static final int VALUE_BYTES = 400_000;
    private static final long MAX_TASK_BYTES = 24 << 20;
    private static final ElementId HUB = ElementId.of("hub");

    private final StoreFixture fixture = new StoreFixture(1, 16 << 20);

    @Test
    void movesLargeEdgesInSmallSteps() {
        List<EdgeRecord> edges = LongStream.range(0, VALUE_COUNT)
                .mapToObj(time -> new EdgeRecord(
                        new EdgeKey(HUB, "paid", ElementId.of(time), ElementId.of(1), false),
                        Map.of("time", time, "text", "x".repeat(VALUE_BYTES))))
                .toList();
        edges.forEach(edge -> fixture.commit(1, new Mutation.AddEdge(Direction.OUT, edge)));
        fixture.writeBack();

        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        runSweep();

        assertThat(fixture.graph.isMigratingEdgeOrder()).isFalse();
        // After the migration, a removal finds an edge only in the new order.
        edges.forEach(edge -> fixture.commit(2, new Mutation.RemoveEdge(Direction.OUT, edge)));
        AdjacencyQuery count =
                AdjacencyQuery.of(Direction.OUT, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.COUNT);
        assertThat(fixture.readAllPages(count, HUB, 2, () -> {}).count()).isZero();
    }

    @Test
    void passesLargeClaimsInSmallSteps() {
        fixture.setSchema(List.of(new IndexDefinition(0, "account", "email", IndexType.STRING, true, 0)), List.of());
        List<ClaimKey> keys = IntStream.range(0, VALUE_COUNT)
                .mapToObj(index -> ClaimKey.forUniqueValue(0, new byte[] {(byte) index}))
                .toList();
        keys.forEach(key -> fixture.commit(1, new Mutation.PutClaim(key, new byte[VALUE_BYTES], 0)));
        fixture.writeBack();

        fixture.setSchema(List.of(), List.of());
        fixture.writeBack();
        fixture.simulation.runUntil(() -> fixture.graph.getDirtyBytes() > 0);
        assertThat(keys.stream().filter(fixture::containsClaim).count()).isGreaterThan(VALUE_COUNT - 5);
        runSweep();

        assertThat(keys).noneMatch(fixture::containsClaim);
    }

    /** Steps are 2 ms apart, so each measured interval has at most one. */
    private void runSweep() {
        for (int millis = 0; millis < 4000; millis++) {
            assertThat(Allocations.measureBytes(() -> fixture.simulation.runFor(Duration.ofMillis(1))))
                    .isLessThan(MAX_TASK_BYTES);
            if (fixture.graph.getDirtyBytes() > 0) {
                fixture.writeBack();
            }
        }
    }
}
