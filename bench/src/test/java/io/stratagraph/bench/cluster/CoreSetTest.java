package io.stratagraph.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreSetTest {
    @Test
    void subtractsOverlappingRanges() {
        assertThat(CoreSet.parseList("9,0-3,2-5").subtract(CoreSet.parseList("1-4")))
                .hasToString("0,5,9");
    }

    @Test
    void refusesMalformedLists() {
        for (String list : List.of("", "3-1", "1,", "-1", "a", "1-2-3", "0-99999")) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> CoreSet.parseList(list))
                    .withMessageContaining("list=" + list);
        }
    }
}
