package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.storage.ResultDecoder;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads of a supernode that has many changes above their snapshot. */
class ScanMemoryTest {
    private static final ElementId HUB = ElementId.of(1);
    private static final int OLD_EDGE_COUNT = 3_000;
    private static final AdjacencyQuery COUNT =
            AdjacencyQuery.of(Direction.IN, List.of(), AdjacencyQuery.NO_LIMIT, AdjacencyQuery.Output.COUNT);

    private StoreFixture fixture;
    private Map<String, Object> edgeProperties = Map.of();

    @Test
    void copiesNoChangeThatAPageDoesNotReach() {
        int changeCount = 5_000;
        int valueBytes = 8_000;
        createHub(256 << 20);
        edgeProperties = Map.of("text", "x".repeat(valueBytes));
        addEdges(2, OLD_EDGE_COUNT, changeCount);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(awaitCount(startFirstPage())).isEqualTo(2_048);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(changeCount * valueBytes / 4);
    }

    @Test
    void repeatsAShortScanOfManyChangesAsBackgroundWork() {
        createHub(256 << 20);
        addEdges(2, OLD_EDGE_COUNT, ClientScans.MAX_SHORT_CHANGE_COUNT + 1);

        long startCount = fixture.disk.startedReadCount;

        assertThat(awaitCount(startFirstPage())).isEqualTo(2_048);
        assertThat(fixture.disk.startedReadCount - startCount).isEqualTo(2);
    }

    @Test
    void refusesLongScansOnlyWhileManyAreWaiting() {
        createHub(256 << 20);
        addEdges(2, OLD_EDGE_COUNT, ClientScans.MAX_SHORT_CHANGE_COUNT + 1);

        List<CompletableFuture<ReadResult>> reads = Stream.generate(this::startFirstPage)
                .limit(2 * ClientScans.MAX_LONG_SCAN_COUNT)
                .toList();

        assertThatThrownBy(() -> reads.forEach(this::awaitCount))
                .hasMessageContainingAll("RETRYABLE", "maxLongScanCount");
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(reads.stream()
                        .filter(read -> !read.isCompletedExceptionally())
                        .map(this::awaitCount))
                .hasSizeGreaterThanOrEqualTo(ClientScans.MAX_LONG_SCAN_COUNT)
                .containsOnly(2_048);
        assertThat(awaitCount(startFirstPage())).isEqualTo(2_048);
    }

    @Test
    void failsAQueuedScanOnlyOnceItRetainsMoreThanTheHistoryBudget() {
        createHub(16 << 20);
        CompletableFuture<ReadResult> first = startFirstPage();
        addEdges(2, OLD_EDGE_COUNT, 1_000);
        fixture.writeBack();
        assertThat(awaitCount(first)).isEqualTo(2_048);

        CompletableFuture<ReadResult> second = startFirstPage();
        addEdges(3, OLD_EDGE_COUNT + 1_000, 150_000);
        fixture.writeBack();

        assertThatThrownBy(() -> awaitCount(second)).hasMessageContainingAll("RETRYABLE", "history was replaced");
    }

    @Test
    void collectsALastChangeThatExceedsTheHistoryBudget() {
        createHub(16 << 20);
        edgeProperties = Map.of("text", "x".repeat(10 << 20));
        addEdges(2, OLD_EDGE_COUNT, 1);

        fixture.writeBack();

        assertThat(fixture.graph.getVersionedStore().getHistoryBytes()).isLessThan(4 << 20);
        assertThat(fixture.readAllPages(COUNT, HUB, 2, () -> {}).count()).isEqualTo(OLD_EDGE_COUNT + 1);
    }

    private void createHub(long cacheBytes) {
        fixture = new StoreFixture(1, cacheBytes);
        addEdges(1, 0, OLD_EDGE_COUNT);
        fixture.writeBack();
        fixture.readPage(COUNT, HUB, null, 1);
    }

    private void addEdges(long timestamp, int firstSource, int edgeCount) {
        for (int source = firstSource; source < firstSource + edgeCount; source++) {
            EdgeKey key = new EdgeKey(ElementId.of(source), "paid", HUB, ElementId.of(1), false);
            fixture.commit(timestamp, new Mutation.AddEdge(Direction.IN, new EdgeRecord(key, edgeProperties)));
        }
    }

    private CompletableFuture<ReadResult> startFirstPage() {
        return fixture.graph.readAsync(
                new ReadOperation.Adjacency(COUNT, List.of(HUB), null), 1, fixture.createContext());
    }

    private int awaitCount(CompletableFuture<ReadResult> read) {
        return ResultDecoder.decodeResults(fixture.simulation.await(read), AdjacencyPage.CODEC)
                .getFirst()
                .count();
    }
}
