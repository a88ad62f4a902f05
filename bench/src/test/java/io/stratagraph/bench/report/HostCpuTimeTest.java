package io.stratagraph.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HostCpuTimeTest {
    @Test
    void separatesBusyIdleAndStolenTime() {
        HostCpuTime start =
                HostCpuTime.parseCounters(List.of("cpu  1 1 1 1 1 1 1 1 1 1", "cpu0 1", "cpu1 1", "ctxt 5"));
        HostCpuTime end =
                HostCpuTime.parseCounters(List.of("cpu  61 1 31 41 11 1 11 51 31 1", "cpu0 1", "cpu1 1", "ctxt 9"));
        assertThat(end.computeUsageSince(start)).isEqualTo(new ResourceUsage.Host(2, 1, 25));
    }
}
