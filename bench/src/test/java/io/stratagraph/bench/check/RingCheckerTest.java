package io.stratagraph.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.DatasetSpec;
import io.stratagraph.bench.data.IdFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingCheckerTest {
    private static final Dataset DATASET = new Dataset(new DatasetSpec(60_000, 1, IdFormat.INTEGER));

    @Test
    void requiresEveryMemberInOneComponent() {
        List<String> rows = new ArrayList<>(IntStream.range(0, 2_100)
                .mapToObj(account -> account / 1000 + "," + DATASET.getId(account) + ",account")
                .toList());
        assertThat(RingChecker.checkRings(DATASET, rows.stream())).isEqualTo(new RingChecker.Result(3, 3));

        rows.set(1_002, "other," + DATASET.getId(1_002) + ",account");
        rows.remove(DATASET.getLinks().getRingSize(0) - 1);
        assertThat(RingChecker.checkRings(DATASET, rows.stream())).isEqualTo(new RingChecker.Result(3, 1));
    }
}
