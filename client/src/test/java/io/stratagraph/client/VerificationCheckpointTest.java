package io.stratagraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.client.VerificationCheckpoint.Entry;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.admin.VerificationReport.State;
import io.stratagraph.protocol.cluster.ShardPlacement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VerificationCheckpointTest {
    private static final ShardPlacement SHARD = new ShardPlacement(3, List.of(0, 1), List.of("index1"), List.of());

    @ParameterizedTest
    @EnumSource
    void keepsOnlyExactShardsWithTheirPlacement(State state, @TempDir Path directory) throws IOException {
        Path file = directory.resolve("checkpoint");
        Entry entry = new Entry(
                SHARD,
                1,
                VerificationReport.of(
                        7, List.of(new VerificationReport.Replica(3, "index1", state, 0, List.of(), null))));
        new VerificationCheckpoint(file, "cluster").addEntry(entry);

        VerificationCheckpoint resumed = new VerificationCheckpoint(file, "cluster");
        assertThat(resumed.findEntry(SHARD)).isEqualTo(state == State.EXACT ? entry : null);
        assertThat(resumed.findEntry(new ShardPlacement(3, List.of(0, 1), List.of("index2"), List.of())))
                .isNull();
    }

    @Test
    void refusesAnotherClusterAndAnotherFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("checkpoint");
        var _ = new VerificationCheckpoint(file, "first");
        assertThatThrownBy(() -> new VerificationCheckpoint(file, "second")).hasMessageContaining("clusterId=first");

        Files.writeString(file, "notes");
        assertThatThrownBy(() -> new VerificationCheckpoint(file, "first")).hasMessageContaining("not a checkpoint");
        assertThat(file).hasContent("notes");
    }
}
