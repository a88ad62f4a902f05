package io.stratagraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NativeHeapTrimmerTest {
    @Test
    void trimsAboveTheBudgetAndAgainOnlyAfterFurtherGrowth() throws Exception {
        AtomicLong residentBytes = new AtomicLong();
        List<Long> trimmedSizes = new ArrayList<>();
        NativeHeapTrimmer trimmer =
                new NativeHeapTrimmer(100, 10, residentBytes::get, () -> trimmedSizes.add(residentBytes.get()));

        for (long size : new long[] {50, 110, 111, 111, 121, 122}) {
            residentBytes.set(size);
            trimmer.trimIfNeeded();
        }

        assertThat(trimmedSizes).containsExactly(111L, 122L);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void trimsThisProcess() throws Exception {
        assertThat(NativeHeapTrimmer.trimNativeHeap()).contains("Trim native heap");
    }
}
