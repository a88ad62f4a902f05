package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.stratagraph.storage.placement.SplitPolicy;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SplitOptionsTest {
    @Test
    void splitsAutomaticallyUnlessTurnedOff() {
        assertThat(parsePolicy()).isEqualTo(SplitPolicy.AUTOMATIC);
        assertThat(parsePolicy("--auto-split=true")).isEqualTo(SplitPolicy.AUTOMATIC);
        assertThat(parsePolicy("--auto-split=false")).isEqualTo(SplitPolicy.MANUAL);
    }

    @Test
    void refusesASizeBelowOneMebibyte() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parsePolicy("--max-partition-mib=0"))
                .withMessageContaining("--max-partition-mib=0");
    }

    private static SplitPolicy parsePolicy(String... arguments) {
        return CommandLine.populateCommand(new SplitOptions(), arguments).toPolicy();
    }
}
