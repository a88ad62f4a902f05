package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.audit.GraphAudit;
import io.stratagraph.protocol.audit.ReplicaReport;
import io.stratagraph.runtime.KeyValueIterator;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gives storage1 the vertices that another cluster has in partition 0, and audits the result. */
class ForeignReplicaTest {
    private static final byte GRAPH_SECTION = 4;
    private static final byte VERTEX_SPACE = 1;
    private static final int VERTEX_COUNT = 100;

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = addVertices(cluster, 0, VERTEX_COUNT);

    /** A foreign replica gets those of the cluster's vertices that are logged after the end of its own log. */
    @ParameterizedTest
    @ValueSource(ints = {VERTEX_COUNT / 5, VERTEX_COUNT})
    void neverReplacesTheMajorityWithALargerForeignReplica(int firstId) {
        installForeignReplica(firstId, 3 * VERTEX_COUNT);
        ReplicaReport report = compareReplicas();
        assertThat(report.hasUnrelatedReplicas()).isTrue();
        assertThat(report.nodesToRefill()).isEmpty();

        cluster.await(client.submit(() -> GraphAudit.refillAndRepairGraph(client.runtime, client.view, () -> {})));

        assertThat(compareReplicas()).isEqualTo(report);
    }

    @Test
    void namesTheNodeOfASmallerForeignReplica() {
        installForeignReplica(VERTEX_COUNT, VERTEX_COUNT / 3);

        assertThat(compareReplicas().nodesToRefill()).containsExactly("storage1");
    }

    /** Vertex 89 is in partition 0, and its hash is outside the range of the larger replica's sample. */
    @ParameterizedTest
    @CsvSource({"100, true", "89, false"})
    void looksUpTheVerticesOfTheMajorityInAMuchLargerReplica(int firstId, boolean isUnrelated) {
        client.commit(LongStream.range(0, VERTEX_COUNT)
                .filter(id -> id != 89)
                .mapToObj(id -> new Mutation.DropVertex(ElementId.of(id)))
                .toArray(Mutation[]::new));
        cluster.runForMillis(5_000);
        installForeignReplica(firstId, 20_000);

        ReplicaReport report = compareReplicas();
        assertThat(report.mismatches()).hasSize(1);
        assertThat(report.hasUnrelatedReplicas()).isEqualTo(isUnrelated);
    }

    private static StorageClient addVertices(StorageCluster target, long firstId, int vertexCount) {
        StorageClient writer = target.addClient();
        writer.commit(LongStream.range(firstId, firstId + vertexCount)
                .mapToObj(id -> StorageClient.createVertex(ElementId.of(id), id))
                .toArray(Mutation[]::new));
        target.runForMillis(5_000);
        return writer;
    }

    private void installForeignReplica(int firstId, int vertexCount) {
        StorageCluster other = new StorageCluster(2);
        addVertices(other, firstId, vertexCount);
        KeyValueStore store = cluster.getStore(cluster.nodes.getFirst());
        WriteBatch batch = new WriteBatch();
        forEachVertex(store, (key, _) -> batch.delete(key));
        forEachVertex(other.getStore(other.nodes.getFirst()), batch::put);
        store.write(batch);
    }

    private static void forEachVertex(KeyValueStore store, BiConsumer<byte[], byte[]> visitor) {
        byte[] partitionPrefix = new PartitionKeys(0).getPrefix();
        byte[] prefix = Arrays.copyOf(partitionPrefix, partitionPrefix.length + 2);
        prefix[prefix.length - 2] = GRAPH_SECTION;
        prefix[prefix.length - 1] = VERTEX_SPACE;
        try (KeyValueIterator entries = store.scan(prefix, KeyPrefixes.getPrefixEnd(prefix))) {
            while (entries.next()) {
                visitor.accept(entries.getKey(), entries.getValue());
            }
        }
    }

    private ReplicaReport compareReplicas() {
        return cluster.await(client.submit(() -> GraphAudit.verifyGraph(client.runtime, client.view)))
                .replicas();
    }
}
