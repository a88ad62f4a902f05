package io.stratagraph.protocol.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashSampleTest {
    @ParameterizedTest
    @CsvSource({"10, 1", "5000, 4000", "200000, 1000", "200000, 199999"})
    void tellsASubsetFromAnUnrelatedSet(int recordCount, int otherRecordCount) {
        HashSample sample = createSample(1, recordCount);

        assertThat(sample.lacksAnyOf(createSample(1, otherRecordCount))).isFalse();
        assertThat(sample.lacksMostOf(createSample(1, 0))).isFalse();
        assertThat(sample.lacksMostOf(createSample(2, otherRecordCount))).isTrue();
    }

    private static HashSample createSample(long seed, int recordCount) {
        HashSample sample = new HashSample();
        new SplittableRandom(seed).longs(recordCount).forEach(sample::addHash);
        return sample;
    }
}
