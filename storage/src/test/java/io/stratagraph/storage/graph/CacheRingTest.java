package io.stratagraph.storage.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CacheRingTest {
    private final EventLoop loop = new Simulation(1).addNode("storage").start().getLoop();

    @Property(tries = 10, seed = "1")
    void returnsLatestValueOrNothingDespiteEvictionAndHashCollisions(@ForAll long seed) {
        Random random = new Random(seed);
        CacheRing cache = new CacheRing(loop, 1 << 16);
        Map<Integer, byte[]> expected = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            int number = random.nextInt(random.nextInt(2000) + 1);
            int namespace = number % 2;
            long hash = number / 8;
            Slice key = createKey(number / 2);
            switch (random.nextInt(8)) {
                case 0 -> {
                    cache.remove(namespace, hash, key);
                    expected.remove(number);
                }
                case 1, 2, 3 -> {
                    byte[] value = new byte[random.nextInt(random.nextInt(50) == 0 ? 6000 : 100)];
                    random.nextBytes(value);
                    cache.put(namespace, hash, key, Slice.of(value));
                    expected.put(number, value);
                }
                default -> {
                    Slice value = cache.get(namespace, hash, key);
                    if (value != null) {
                        assertThat(value.toByteArray()).isEqualTo(expected.get(number));
                    }
                }
            }
        }
        assertThat(cache.getUsedBytes()).isLessThanOrEqualTo(1 << 16);
    }

    @Example
    void keepsFrequentlyReadEntryWhileOthersAreEvicted() {
        CacheRing cache = new CacheRing(loop, 1 << 20);
        for (int number = 0; number < 50_000; number++) {
            cache.put(0, number, createKey(number), Slice.of(new byte[200]));
            if (number % 100 == 0) {
                assertThat(cache.get(0, 0, createKey(0))).isNotNull();
            }
        }
        assertThat(cache.get(0, 1, createKey(1))).isNull();
    }

    private static Slice createKey(int number) {
        return Slice.of(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    }
}
