package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.Version;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class UnappliedChangesTest {
    @Property(tries = 10, seed = "1", shrinking = ShrinkingMode.OFF)
    void readEqualsTheReadAfterApplying(@ForAll long seed) {
        Random random = new Random(seed);
        RandomGraphData data = new RandomGraphData(random);
        ReferenceGraph reference = new ReferenceGraph();
        StoreFixture fixture = new StoreFixture(seed, 1 << 25);
        fixture.setSchema(List.of(), List.of(new EdgeOrder("paid", "time")));
        int comparedCount = 0;
        for (long timestamp = 1; timestamp <= 300; timestamp++) {
            Version version = new Version(timestamp, 1);
            List<Mutation> mutations = data.createCommit(reference, 100);
            ReadOperation operation = random.nextBoolean()
                    ? new ReadOperation.Vertices(data.createVertexQuery(), RandomGraphData.IDS)
                    : new ReadOperation.Adjacency(data.createAdjacencyQuery(), RandomGraphData.IDS, null);
            // Fills the cache.
            fixture.read(operation, timestamp);

            ReadResult actual = fixture.graph.tryReadWithWrites(
                    operation,
                    timestamp,
                    mutations.stream()
                            .map(mutation -> new UnappliedWrite(version, mutation))
                            .toList());
            fixture.apply(version, mutations, _ -> {});

            if (actual != null) {
                comparedCount++;
                assertThat(copyBytes(actual))
                        .as("%s", operation)
                        .isEqualTo(copyBytes(fixture.read(operation, timestamp)));
            }
        }
        assertThat(comparedCount).isGreaterThan(50);
    }

    private static byte[] copyBytes(ReadResult result) {
        ReadResult.KeyResults keys = (ReadResult.KeyResults) result;
        return Arrays.copyOfRange(keys.array(), keys.offset(), keys.offset() + keys.length());
    }
}
