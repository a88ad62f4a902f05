package io.stratagraph.protocol.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Compares each operation with membership in the unmerged ranges, over all keys of a small alphabet. */
class KeyRangesTest {
    private static final List<Byte> ALPHABET = List.of((byte) 0, (byte) 0x7f, (byte) 0x80, (byte) 0xff);
    private static final List<byte[]> KEYS = ALPHABET.stream()
            .flatMap(first -> Stream.concat(
                    Stream.of(new byte[] {first}), ALPHABET.stream().map(second -> new byte[] {first, second})))
            .toList();

    @Property(tries = 300, seed = "1")
    void unitesAndIntersectsLikeSets(@ForAll long seed) {
        Random random = new Random(seed);
        List<KeyRange> first = drawRanges(random);
        List<KeyRange> second = drawRanges(random);

        KeyRanges union = KeyRanges.unionOf(first).union(KeyRanges.unionOf(second));
        KeyRanges intersection = KeyRanges.unionOf(first).intersect(KeyRanges.unionOf(second));

        for (byte[] key : KEYS) {
            assertThat(union.contains(key)).isEqualTo(containsKey(first, key) || containsKey(second, key));
            assertThat(intersection.contains(key)).isEqualTo(containsKey(first, key) && containsKey(second, key));
        }
        assertAscendingAndDisjoint(union);
        assertAscendingAndDisjoint(intersection);
    }

    @Property(tries = 300, seed = "1")
    void remainderHasExactlyTheKeysAfterTheCursor(@ForAll long seed, @ForAll boolean isDescending) {
        Random random = new Random(seed);
        List<KeyRange> ranges = drawRanges(random);
        byte[] cursor = drawKey(random);

        KeyRanges remainder = KeyRanges.unionOf(ranges).getRemainder(cursor, isDescending);

        for (byte[] key : KEYS) {
            boolean isAfterCursor = Postings.getOrder(isDescending).compare(key, cursor) > 0;
            assertThat(remainder.contains(key)).isEqualTo(containsKey(ranges, key) && isAfterCursor);
        }
    }

    private static void assertAscendingAndDisjoint(KeyRanges set) {
        assertThat(set.ranges()).noneMatch(KeyRange::isEmpty);
        assertThat(set.ranges().stream()
                        .flatMap(range -> Stream.of(range.from(), range.to()))
                        .toList())
                .isSortedAccordingTo(Arrays::compareUnsigned);
    }

    private static boolean containsKey(List<KeyRange> ranges, byte[] key) {
        return ranges.stream().anyMatch(range -> range.contains(key));
    }

    private static List<KeyRange> drawRanges(Random random) {
        return Stream.generate(() -> new KeyRange(drawKey(random), drawKey(random)))
                .limit(random.nextInt(6))
                .toList();
    }

    private static byte[] drawKey(Random random) {
        return KEYS.get(random.nextInt(KEYS.size()));
    }
}
