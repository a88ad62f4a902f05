package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.schema.IndexKeys;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.protocol.index.KeyRanges;
import io.stratagraph.protocol.index.SearchRequest;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResidencyManagerTest {
    private static final long MAX_INDEX_BYTES = 30_000;

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.addNode("index1").start();
    private final ShardStore store = new ShardStore(runtime, runtime.openStore("index"), 0, 1 << 20, Map::of);

    @Test
    void limitsEachIndexAndNotTheirSumToMaxIndexBytes() {
        ResidencyManager manager = new ResidencyManager(
                runtime.getLoop(), store.getKeyValueStore(), 100 * MAX_INDEX_BYTES, MAX_INDEX_BYTES);
        List<IndexPostings> indexes =
                List.of(buildIndex(0, 800), buildIndex(1, 8_000), buildIndex(2, 800), buildIndex(3, 800));

        for (int round = 0; round <= indexes.size(); round++) {
            IntStream.range(0, 10).forEach(_ -> indexes.forEach(this::searchIndex));
            runtime.getLoop().execute(() -> manager.update(indexes));
            simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(indexes).extracting(IndexPostings::isResident).containsExactly(true, false, true, true);
        assertThat(manager.getResidentBytes()).isGreaterThan(MAX_INDEX_BYTES);
    }

    /** With regions of 1 MiB, each array of 600 KB takes one: the posting's, and that of the key by which its segment is found. */
    @Test
    void countsTheHeapThatLongPostingsTake() {
        IndexPostings index = store.resetIndex(0);
        for (long vertex = 0; vertex < 10; vertex++) {
            byte[] key = IndexKeys.encodeStringPrefix(IndexKeys.STRING, "x".repeat(600_000));
            index.apply(new IntentRecord(0, ElementId.of(vertex), key, true, 1));
        }
        index.markBuilt(0);
        simulation.await(store.writeBack());
        ResidencyManager manager = new ResidencyManager(runtime.getLoop(), store.getKeyValueStore(), 15 << 20);

        IntStream.range(0, 10).forEach(_ -> searchIndex(index));
        runtime.getLoop().execute(() -> manager.update(List.of(index)));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(index.isResident()).isFalse();
    }

    private IndexPostings buildIndex(int indexId, int vertexCount) {
        IndexPostings index = store.resetIndex(indexId);
        for (long vertex = 0; vertex < vertexCount; vertex++) {
            index.apply(new IntentRecord(indexId, ElementId.of(vertex), IndexKeys.encodeLong(vertex), true, 1));
        }
        index.markBuilt(0);
        simulation.await(store.writeBack());
        return index;
    }

    private void searchIndex(IndexPostings index) {
        KeyRanges ranges = KeyRanges.of(new KeyRange(IndexKeys.encodeLong(0), IndexKeys.encodeLong(1)));
        index.search(
                new StoreReadQueue(() -> 0, store.getKeyValueStore()),
                new SearchRequest(0, index.getId(), 0, Long.MAX_VALUE, ranges, null, false, 1),
                new PendingPostings());
    }
}
