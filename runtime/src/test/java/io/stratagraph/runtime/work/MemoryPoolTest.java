package io.stratagraph.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemoryPoolTest {
    /** With a scan of the accounts per reservation, this takes many minutes. */
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesAndEvictsWithoutScanningTheAccounts() {
        int accountCount = 16_000;
        long accountBytes = 64 << 10;
        MemoryPool fullPool = new MemoryPool(accountCount * accountBytes);
        AtomicInteger evictionCount = new AtomicInteger();
        long admittedCount = IntStream.range(0, 3_000_000)
                .filter(_ ->
                        fullPool.openAccount(evictionCount::incrementAndGet).tryReserve(accountBytes))
                .count();

        assertThat(admittedCount).isEqualTo(accountCount);
        assertThat(IntStream.range(0, 2 * accountCount))
                .allMatch(_ -> fullPool.openAccount(null).tryReserve(accountBytes / 2));
        assertThat(evictionCount).hasValue(accountCount);
    }
}
