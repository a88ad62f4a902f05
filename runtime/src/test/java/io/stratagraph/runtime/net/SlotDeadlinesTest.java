package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotDeadlinesTest {
    /** The second start time overflows during the test. */
    @ParameterizedTest
    @CsvSource({"0, 3", "0, 1000", "9223372036854770000, 1000"})
    void expiresTheSameSlotsAsAFullScan(long startNanos, int slotCount) {
        Random random = new Random(1);
        SlotDeadlines deadlines = new SlotDeadlines();
        Map<Integer, Long> expectedDeadlines = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            long nowNanos = startNanos + step;
            int slot = random.nextInt(slotCount);
            if (expectedDeadlines.remove(slot) != null) {
                deadlines.removeSlot(slot);
            } else {
                long timeoutNanos = random.nextInt(20) == 0 ? Long.MAX_VALUE : random.nextInt(-5, 2_000);
                deadlines.addSlot(slot, nowNanos + timeoutNanos, timeoutNanos);
                expectedDeadlines.put(slot, nowNanos + timeoutNanos);
            }
            if (random.nextInt(20) == 0) {
                assertSweep(deadlines, expectedDeadlines, nowNanos);
            }
        }
    }

    private static void assertSweep(SlotDeadlines deadlines, Map<Integer, Long> expectedDeadlines, long nowNanos) {
        List<Integer> expectedSlots = expectedDeadlines.entrySet().stream()
                .filter(entry -> entry.getValue() - nowNanos <= 0)
                .map(Map.Entry::getKey)
                .toList();
        expectedSlots.forEach(expectedDeadlines::remove);
        OptionalLong exactDelayNanos = expectedDeadlines.values().stream()
                .mapToLong(deadlineNanos -> deadlineNanos - nowNanos)
                .min();

        List<Integer> expiredSlots = new ArrayList<>();
        OptionalLong delayNanos = deadlines.removeExpiredSlots(nowNanos, expiredSlots::add);

        assertThat(expiredSlots).isEqualTo(expectedSlots);
        assertThat(delayNanos.isPresent()).isEqualTo(exactDelayNanos.isPresent());
        exactDelayNanos.ifPresent(maxNanos -> assertThat(delayNanos.getAsLong()).isBetween(1L, maxNanos));
    }
}
