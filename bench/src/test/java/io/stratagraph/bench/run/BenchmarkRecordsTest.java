package io.stratagraph.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.run.BenchmarkRecords.LoadState;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class BenchmarkRecordsTest {
    @Test
    void storesTheStandardMixInTheBytesOfEarlierReleases() {
        byte[] bytes = HexFormat.of().parseHex("a09c010701a01f01");
        LoadState state = new LoadState(new DatasetSpec(20_000, 7, IdFormat.STRING), 4_000, true);
        assertThat(BenchmarkRecords.LOAD_STATE_CODEC.fromBytes(bytes)).isEqualTo(state);
        assertThat(BenchmarkRecords.LOAD_STATE_CODEC.toBytes(state)).isEqualTo(bytes);
    }

    @Test
    void storesTheMix() {
        LoadState state = new LoadState(new DatasetSpec(20_000, 7, IdFormat.STRING, Mix.WINDOWED), 4_000, false);
        assertThat(BenchmarkRecords.LOAD_STATE_CODEC.fromBytes(BenchmarkRecords.LOAD_STATE_CODEC.toBytes(state)))
                .isEqualTo(state);
    }
}
