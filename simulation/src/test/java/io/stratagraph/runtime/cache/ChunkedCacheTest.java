package io.stratagraph.runtime.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.CacheTable.Insertion;
import io.stratagraph.simulation.Simulation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChunkedCacheTest {
    private static final int[] NAMESPACES = {1, 127, 128, 20_000, Integer.MAX_VALUE};
    private static final int[] KEY_LENGTHS = {4, 8, 9, 127, 128, 1500};

    private final EventLoop loop = new Simulation(1).addNode("storage").start().getLoop();

    @Property(tries = 10, seed = "1")
    void returnsLatestValueOrNothingDespiteEviction(@ForAll long seed) {
        assertThat(countLostValues(seed, 1 << 17)).isPositive();
    }

    @Property(tries = 5, seed = "1")
    void losesNothingWhileItGrows(@ForAll long seed) {
        assertThat(countLostValues(seed, 1 << 28)).isZero();
    }

    /** Runs of 0 and 1 make shifted chunks equal to old ones more often than random bytes would. */
    @Property(tries = 20, seed = "1")
    void returnsLatestValueAfterSmallEditsOfLongValues(@ForAll long seed, @ForAll boolean evicts) {
        Random random = new Random(seed);
        ChunkedCache cache = new ChunkedCache(loop, evicts ? 1 << 20 : 1 << 26);
        byte[][] values = new byte[4][3000];
        for (int step = 0; step < 4000; step++) {
            int number = random.nextInt(values.length);
            Slice key = createKey(number, number == 0 ? 1500 : 4);
            byte[] value = values[number];
            int offset = random.nextBoolean() ? 0 : random.nextInt(value.length + 1);
            int removedLength = random.nextInt(Math.min(value.length - offset, 500) + 1);
            byte[] inserted = new byte[random.nextInt(value.length > 8000 ? 1 : 500)];
            Arrays.fill(inserted, (byte) random.nextInt(2));
            values[number] = ByteBuffer.allocate(value.length - removedLength + inserted.length)
                    .put(value, 0, offset)
                    .put(inserted)
                    .put(value, offset + removedLength, value.length - offset - removedLength)
                    .array();
            cache.put(1, key, Slice.of(values[number]), Insertion.EVICTING);
            for (int count = 0; count < 10; count++) {
                cache.put(2, createKey(10 * step + count, 4), Slice.of(new byte[400]), Insertion.EVICTING);
            }

            // One in 17 uses reads the chunks instead of their copy.
            for (int count = random.nextInt(20); count > 0; count--) {
                Slice cached = cache.get(1, key, true);
                assertThat(cached == null ? evicts : Arrays.equals(cached.toByteArray(), values[number]))
                        .isTrue();
            }
        }
    }

    @Example
    void keepsFrequentlyReadEntriesWhileOthersAreEvicted() {
        ChunkedCache cache = new ChunkedCache(loop, 1 << 20);
        cache.put(2, createKey(0, 4), Slice.of(new byte[5000]), Insertion.EVICTING);
        for (int number = 0; number < 50_000; number++) {
            cache.put(1, createKey(number, 4), Slice.of(new byte[200]), Insertion.EVICTING);
            if (number % 100 == 0) {
                assertThat(cache.get(1, createKey(0, 4), true)).isNotNull();
                assertThat(cache.get(2, createKey(0, 4), true)).isNotNull();
            }
        }
        assertThat(IntStream.range(1, 1000).filter(number -> cache.contains(1, createKey(number, 4))))
                .hasSizeLessThan(300);
    }

    @Example
    void reusesTheAssembledCopyOfALongValueUntilItChanges() {
        ChunkedCache cache = new ChunkedCache(loop, 1 << 24);
        Slice key = createKey(0, 4);
        byte[] value = new byte[5000];
        cache.put(1, key, Slice.of(value), Insertion.EVICTING);
        Slice first = cache.get(1, key, true);
        assertThat(cache.get(1, key, true).array()).isSameAs(first.array());

        value[4999] = 1;
        cache.put(1, key, Slice.of(value), Insertion.EVICTING);
        for (int count = 0; count < 40; count++) {
            assertThat(cache.get(1, key, true).toByteArray()).isEqualTo(value);
        }
        cache.remove(1, key);
        assertThat(cache.get(1, key, true)).isNull();
    }

    @Example
    void holdsSmallEntriesWithSevenBytesOfOverheadAndNeverEvictsForFreeInsertions() {
        int capacityBytes = 1 << 20;
        ChunkedCache cache = new ChunkedCache(loop, capacityBytes);

        int[] storedNumbers = IntStream.range(0, 100_000)
                .filter(number -> cache.put(1, createKey(number, 4), Slice.of(new byte[26]), Insertion.IF_FREE))
                .toArray();

        assertThat(storedNumbers).hasSizeGreaterThan(capacityBytes / (4 + 26 + 7));
        assertThat(IntStream.of(storedNumbers)).allMatch(number -> cache.contains(1, createKey(number, 4)));
        assertThat(cache.getTable().getUsedBytes()).isLessThanOrEqualTo(capacityBytes);
    }

    @Example
    void probeFindsNearlyAllKeysOfFullBucketsWithTinyEntries() {
        ChunkedCache cache = new ChunkedCache(loop, 1 << 17);
        int[] storedNumbers = IntStream.range(0, 30_000)
                .filter(number -> cache.put(200, createKey(number, 4), Slice.EMPTY, Insertion.IF_FREE))
                .toArray();
        long[] addresses = IntStream.of(storedNumbers)
                .mapToLong(number ->
                        CacheTable.computeHash(200, createKey(number, 4).array(), 0, 4))
                .toArray();

        cache.getTable().probe(addresses, addresses.length);

        assertThat(IntStream.range(0, addresses.length)
                        .filter(index -> cache.getTable()
                                        .useValueAt(
                                                addresses[index],
                                                200,
                                                createKey(storedNumbers[index], 4)
                                                        .array(),
                                                0,
                                                4)
                                == null))
                .hasSizeLessThan(addresses.length / 10);
    }

    /** Compares random operations with a map, and returns how many look-ups found nothing where the map has a value. */
    private int countLostValues(long seed, int capacityBytes) {
        Random random = new Random(seed);
        ChunkedCache cache = new ChunkedCache(loop, capacityBytes);
        Map<Integer, byte[]> expected = new HashMap<>();
        int lostCount = 0;
        for (int step = 0; step < 30_000; step++) {
            int number = random.nextInt(random.nextInt(4000) + 1);
            int namespace = NAMESPACES[number % NAMESPACES.length];
            int keyNumber = number / NAMESPACES.length;
            Slice key = createKey(keyNumber / KEY_LENGTHS.length, KEY_LENGTHS[keyNumber % KEY_LENGTHS.length]);
            switch (random.nextInt(8)) {
                case 0 -> {
                    cache.remove(namespace, key);
                    expected.remove(number);
                }
                case 1, 2, 3 -> {
                    byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 6000 : 30)];
                    random.nextBytes(value);
                    cache.put(
                            namespace,
                            key,
                            Slice.of(value),
                            random.nextBoolean() ? Insertion.EVICTING : new Insertion(false, other -> other == 1));
                    expected.put(number, value);
                }
                default -> {
                    Slice value = cache.get(namespace, key, random.nextBoolean());
                    if (value != null) {
                        assertThat(value.toByteArray()).isEqualTo(expected.get(number));
                        checkProbe(cache.getTable(), namespace, key, expected.get(number));
                    } else if (expected.containsKey(number)) {
                        lostCount++;
                    }
                }
            }
        }
        return lostCount;
    }

    /** A probe may fail to find a key, but never finds another's value. */
    private static void checkProbe(CacheTable table, int namespace, Slice key, byte[] expected) {
        long[] addresses = {CacheTable.computeHash(namespace, key.array(), 0, key.length())};
        table.probe(addresses, 1);
        Slice value = table.useValueAt(addresses[0], namespace, key.array(), 0, key.length());
        if (value != null) {
            assertThat(value.toByteArray()).isEqualTo(expected);
        }
        assertThat(table.useValueAt(addresses[0], namespace ^ 2, key.array(), 0, key.length()))
                .isNull();
    }

    private static Slice createKey(int number, int length) {
        return Slice.of(ByteBuffer.allocate(length).putInt(number).array());
    }
}
