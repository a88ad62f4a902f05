package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            RESUMING,                 false, false, no action
            MAP_MISSING,              false, false, Start all
            MINORITY_UNREACHABLE,     false, false, node decommission storage1 storage2
            MAJORITY_UNREACHABLE,     false, true,  node decommission storage1 storage2
            MAJORITY_LOST,            true,  true,  cluster recover
            LAST_REPLICA_UNREACHABLE, false, false, holds the last replica
            UNRECOVERABLE,            true,  false, restore a backup
            """)
    void advisesDataLossOnlyWithoutAMajority(
            Outage.Cause cause, boolean needsDecision, boolean advisesDataLoss, String expectedAdvice) {
        Outage outage = new Outage(
                List.of(ClusterMap.METADATA_PARTITION, 4), cause, List.of("storage1", "storage2"), List.of("storage3"));

        assertThat(outage.needsDecision()).isEqualTo(needsDecision);
        assertThat(outage.describeWithAdvice())
                .contains("the metadata partition and partitions=[4]", "nodes=[storage3]", expectedAdvice);
        assertThat(outage.describeWithAdvice().contains("--accept-data-loss")).isEqualTo(advisesDataLoss);
    }
}
