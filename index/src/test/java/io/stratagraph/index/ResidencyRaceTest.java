package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.Postings;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleaves the reading of a resident copy with write-backs and rebuilds. Vertex {@code n} has the value {@code n}. */
class ResidencyRaceTest {
    /** {@link ResidencyManager} reads this many postings in three pages. */
    private static final int VERTEX_COUNT = 70_000;

    private static final int SEARCH_WIDTH = 1_000;
    private static final long BUDGET_BYTES = 16 << 20;

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("index1").start();
    private final ShardStore store = new ShardStore(runtime, runtime.openStore("index"), 0, 1 << 20, Map::of);
    private final ResidencyManager manager =
            new ResidencyManager(runtime.getLoop(), store.getKeyValueStore(), BUDGET_BYTES);
    private final StoreReadQueue storeReads =
            new StoreReadQueue(() -> 0, new ControlledStore(store.getKeyValueStore()));
    private final BitSet liveVertices = new BitSet();
    private IndexPostings index = buildIndex(VERTEX_COUNT);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void searchesAreExactWhileWriteBacksChangeThePagesBeingRead(long seed) {
        Random random = new Random(seed);
        startLoad();

        int stepCountDuringLoad = 0;
        for (int step = 0; step < 200; step++) {
            for (int change = 0; change < 200; change++) {
                togglePosting(random.nextInt(VERTEX_COUNT));
            }
            runtime.getLoop().execute(store::writeBack);
            simulation.runFor(Duration.ofNanos(random.nextInt(500_000)));
            assertSearchIsExact(random.nextInt(VERTEX_COUNT));
            stepCountDuringLoad += isLoaded() ? 0 : 1;
        }

        assertThat(stepCountDuringLoad).isBetween(3, 150);
        assertAllSearchesAreExact();
    }

    @Test
    void rebuiltIndexDoesNotReceiveTheCopyOfItsPredecessor() {
        startLoad();
        index = buildIndex(VERTEX_COUNT / 2);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(index.isResident()).isFalse();

        startLoad();
        simulation.runUntil(this::isLoaded);

        assertAllSearchesAreExact();
    }

    private IndexPostings buildIndex(int vertexCount) {
        IndexPostings built = store.resetIndex(0);
        liveVertices.clear();
        liveVertices.set(0, vertexCount);
        liveVertices.stream().forEach(vertex -> built.apply(createRecord(vertex, true)));
        built.markBuilt(0);
        simulation.await(store.writeBack());
        return built;
    }

    private void startLoad() {
        assertAllSearchesAreExact();
        runtime.getLoop().execute(() -> manager.update(List.of(index)));
        simulation.runUntil(index::isResident);
    }

    /** The overlay alone is far smaller than a base. */
    private boolean isLoaded() {
        return index.getResidentBytes() > 10L * liveVertices.cardinality();
    }

    private void togglePosting(int vertex) {
        liveVertices.flip(vertex);
        index.apply(createRecord(vertex, liveVertices.get(vertex)));
    }

    private void assertAllSearchesAreExact() {
        for (int firstVertex = 0; firstVertex < VERTEX_COUNT; firstVertex += SEARCH_WIDTH) {
            assertSearchIsExact(firstVertex);
        }
    }

    private void assertSearchIsExact(int firstVertex) {
        KeyRanges ranges = KeyRanges.unionOf(List.of(
                new KeyRange(IndexKeys.encodeLong(firstVertex), IndexKeys.encodeLong(firstVertex + SEARCH_WIDTH))));
        SearchRequest request = new SearchRequest(0, 0, 0, Long.MAX_VALUE, ranges, null, false, 2 * SEARCH_WIDTH);

        BitSet expected = liveVertices.get(firstVertex, firstVertex + SEARCH_WIDTH);

        assertThat(index.search(storeReads, request, new PendingPostings())
                        .join()
                        .postings()
                        .toArray())
                .isEqualTo(expected.stream()
                        .mapToObj(offset -> Postings.encode(createRecord(firstVertex + offset, true)))
                        .toArray());
    }

    private static IntentRecord createRecord(long vertex, boolean live) {
        return new IntentRecord(0, ElementId.of(vertex), IndexKeys.encodeLong(vertex), live, 1);
    }
}
