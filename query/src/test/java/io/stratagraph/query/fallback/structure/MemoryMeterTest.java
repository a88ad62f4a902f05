package io.stratagraph.query.fallback.structure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.junit.jupiter.api.Test;

class MemoryMeterTest {
    private final List<Long> reservations = new ArrayList<>();
    private final MemoryMeter meter = new MemoryMeter(reservations::add, _ -> false);

    @Test
    void measuresOnlyOnceThePoolHasNoSpareMemory() {
        List<Long> spareReservations = new ArrayList<>();
        MemoryMeter spareMeter = new MemoryMeter(
                reservations::add, byteCount -> byteCount < 12 << 20 && spareReservations.add(byteCount));
        for (int count = 0; count < 4_000; count++) {
            spareMeter.recordAllocation(1_000, () -> {});
        }
        assertThat(reservations).hasSize(1);
        assertThat(spareReservations.getLast()).isGreaterThan(8_000_000);

        for (int count = 0; count < 1_000; count++) {
            spareMeter.recordAllocation(1_000, () -> {});
        }
        assertThat(reservations).hasSize(2);
        assertThat(reservations.getLast()).isLessThan(1L << 20);
    }

    @Test
    void reservationFollowsWhatTheQueryHoldsWithFewMeasurements() {
        List<byte[]> retained = new ArrayList<>();
        meter.addRoot(retained);
        for (int count = 0; count < 20_000; count++) {
            meter.recordAllocation(1_000, () -> {});
            retained.add(new byte[1_000]);
        }
        assertThat(reservations.getLast()).isBetween(20_000_000L, 27_000_000L);
        assertThat(reservations).hasSizeLessThan(25);

        retained.clear();
        for (int count = 0; count < 20_000; count++) {
            meter.recordAllocation(1_000, () -> {});
        }
        assertThat(reservations.getLast()).isLessThan(1L << 20);
    }

    @Test
    void reservesOnceTheInitialBytesAreUsed() {
        meter.recordAllocation(MemoryMeter.INITIAL_BYTES, () -> {});
        assertThat(reservations).isEmpty();
        meter.recordAllocation(100_000, () -> {});
        meter.recordAllocation(100_000, () -> {});
        assertThat(reservations).singleElement().matches(byteCount -> byteCount > MemoryMeter.INITIAL_BYTES + 200_000);
    }

    @Test
    void countsTheLiteralsOfAnUpsertOnce() {
        ValueOwnerCache cache = new ValueOwnerCache();
        cache.expectValues(
                IntStream.range(0, 2_000).<Object>mapToObj(Integer::toString).toList());
        assertThat(RetainedSize.measureBytes(cache, () -> {})).isLessThan(1L << 20);
    }

    @Test
    void countsASharedValueOnce() {
        String text = "x".repeat(100_000);
        BulkSet<String> bulked = new BulkSet<>();
        bulked.add(text, 1L << 40);
        assertThat(RetainedSize.measureBytes(List.of(bulked, Collections.nCopies(100, text)), () -> {}))
                .isBetween(100_000L, 102_000L);
    }
}
