package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColdCacheTest {
    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();

    @Test
    void noReplicaReadsItsStoreOnTheLoop() {
        List<ElementId> ids = IntStream.range(0, 9)
                .mapToObj(index -> client.addVertex(index % StorageCluster.PARTITION_COUNT, index))
                .toList();
        ClaimKey claim = ClaimKey.forIdempotencyKey("key");
        client.commit(new Mutation.PutClaim(claim, new byte[] {1}, 0));
        cluster.runForMillis(1000);
        for (SimulatedNode node : cluster.nodes) {
            cluster.flushStore(node);
            node.crash();
            cluster.start(node);
            cluster.waitUntilReady();
        }
        long startUpReadCount = cluster.sumBlockingReadCounts();
        double startMissCount = cluster.sumMetric("stratagraph.graph.cache.misses");

        client.commit(StorageClient.setValue(ids.get(0), 10));
        client.commit(StorageClient.setValue(ids.get(1), 11), StorageClient.setValue(ids.get(2), 12));
        client.commit(new Mutation.DropVertex(ids.get(3)));
        client.commit(new Mutation.PutClaim(claim, new byte[] {2}, client.getTimestamp()));
        client.addVertex(0, 1);
        assertThat(ids.subList(0, 5)).map(id -> client.read(id)).containsExactly(10L, 11L, 12L, null, 4L);
        cluster.simulation.runFor(StorageCluster.OPTIONS.outcomeWindow().plusSeconds(3));

        assertThat(cluster.sumMetric("stratagraph.graph.cache.misses") - startMissCount)
                .isGreaterThanOrEqualTo(15);
        assertThat(cluster.sumBlockingReadCounts()).isPositive().isEqualTo(startUpReadCount);
    }
}
