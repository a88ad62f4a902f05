package io.stratagraph.runtime.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadCacheTest {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final int HOT_KEY_COUNT = 2000;

    private final ReadCache cache =
            new ReadCache(new Simulation(1).addNode("storage").start().getLoop(), CAPACITY_BYTES);

    @Test
    void keepsHotKeysDuringScanOfTenTimesItsCapacity() {
        countMisses(1_000_000, 20_000);
        for (int round = 0; round < 5; round++) {
            countMisses(0, HOT_KEY_COUNT);
        }
        countMisses(2_000_000, 10 * CAPACITY_BYTES / 100);
        assertThat(countMisses(0, HOT_KEY_COUNT)).isLessThan(HOT_KEY_COUNT / 20);
    }

    @Test
    void returnsLatestValueFromEitherPart() {
        Random random = new Random(1);
        int[] versions = new int[40_000];
        for (int step = 0; step < 400_000; step++) {
            int number = random.nextInt(random.nextInt(versions.length) + 1);
            Slice cached = cache.getAndRecordUse(1, encode(number, Integer.BYTES));
            if (cached == null) {
                cache.offer(1, encode(number, Integer.BYTES), encode(versions[number], 100));
            } else {
                assertThat(cached.newReader().readInt()).isEqualTo(versions[number]);
            }
            if (random.nextInt(4) == 0) {
                cache.replace(1, encode(number, Integer.BYTES), encode(++versions[number], random.nextInt(4, 200)));
            }
        }
    }

    private int countMisses(int firstNumber, int count) {
        int missCount = 0;
        for (int number = firstNumber; number < firstNumber + count; number++) {
            if (cache.getAndRecordUse(1, encode(number, Integer.BYTES)) == null) {
                cache.offer(1, encode(number, Integer.BYTES), encode(0, 100));
                missCount++;
            }
        }
        return missCount;
    }

    private static Slice encode(int number, int length) {
        return Slice.of(ByteBuffer.allocate(length).putInt(number).array());
    }
}
