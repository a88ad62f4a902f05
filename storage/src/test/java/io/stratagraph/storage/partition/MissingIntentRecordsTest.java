package io.stratagraph.storage.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.storage.partition.state.PartitionKeys;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts every node after it has lost the intent records of a different partition, as release 0.2.0 could cause. */
class MissingIntentRecordsTest {
    /** The ordinal of {@code PartitionKeys.Section.INTENTS}. */
    private static final int INTENTS_SECTION = 3;

    private final StorageCluster cluster = new StorageCluster(1);

    @BeforeEach
    void restartDamagedNodes() {
        StorageClient client = cluster.addClient();
        client.setSchema(new Schema(
                1,
                1,
                List.of(new IndexDefinition(0, StorageClient.LABEL, StorageClient.KEY, IndexType.LONG, false, 0)),
                List.of()));
        for (int partition = 0; partition < StorageCluster.PARTITION_COUNT; partition++) {
            client.addVertex(partition, 10);
        }
        cluster.runForMillis(2_000);
        for (int partition = 0; partition < StorageCluster.PARTITION_COUNT; partition++) {
            SimulatedNode node = cluster.nodes.get(partition);
            cluster.getStore(node)
                    .write(new WriteBatch()
                            .deleteRange(
                                    createSectionPrefix(partition, INTENTS_SECTION),
                                    createSectionPrefix(partition, INTENTS_SECTION + 1)));
            cluster.flushStore(node);
            node.crash();
            node.expectFailure();
        }
        cluster.nodes.forEach(cluster::start);
        cluster.runForMillis(10_000);
    }

    @Test
    void advisesToKeepEveryDataDirectory() {
        assertThat(cluster.nodes)
                .allSatisfy(node -> assertThat(node.getFailureMessage().orElseThrow())
                        .contains("The intent record at position=1", "Do not delete the data directory"));
    }

    /** A known issue: each partition has two intact replicas, but no node runs to serve or repair them. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void keepsRunningForTheIntactReplicas() {
        assertThat(cluster.nodes).allMatch(SimulatedNode::isRunning);
    }

    private static byte[] createSectionPrefix(int partition, int section) {
        byte[] partitionPrefix = new PartitionKeys(partition).getPrefix();
        byte[] prefix = Arrays.copyOf(partitionPrefix, partitionPrefix.length + 1);
        prefix[partitionPrefix.length] = (byte) section;
        return prefix;
    }
}
