package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.index.KeyRange;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetiredPostingsTest {
    private static final HexFormat HEX = HexFormat.of();

    private record Entry(String posting, long timestamp) {}

    /** The budgets give the smallest chunks with collection, and the largest without. */
    @ParameterizedTest
    @ValueSource(longs = {30_000, 100_000_000})
    void visitsExactlyThePostingsInTheBoundsThatWereRetiredAfterTheSnapshot(long maxByteCount) {
        Random random = new Random(maxByteCount);
        RetiredPostings retired = new RetiredPostings(0, maxByteCount);
        List<Entry> entries = new ArrayList<>();
        long visitedCount = 0;
        for (int step = 1; step <= 5_000; step++) {
            // Partitions deliver their records out of timestamp order, and one posting may exceed the range of an
            // offset.
            Entry entry =
                    new Entry(drawKey(random) + "00".repeat(step % 2_000 == 0 ? 70_000 : 0), step + random.nextInt(50));
            entries.add(entry);
            retired.add(HEX.parseHex(entry.posting()), entry.timestamp());
            if (step % 20 == 0) {
                long snapshot = retired.getWatermark() + random.nextLong(step + 50 - retired.getWatermark());
                String from = drawKey(random);
                String to = from.substring(0, 2 * random.nextInt(2)) + "ff";
                List<String> visited = new ArrayList<>();

                retired.forEachRetiredAfter(
                        snapshot,
                        new KeyRange(HEX.parseHex(from), HEX.parseHex(to)),
                        posting -> visited.add(HEX.formatHex(posting)));

                assertThat(visited.stream().sorted())
                        .isEqualTo(entries.stream()
                                .filter(candidate -> candidate.timestamp() > snapshot)
                                .map(Entry::posting)
                                .filter(posting -> posting.compareTo(from) >= 0 && posting.compareTo(to) < 0)
                                .sorted()
                                .toList());
                visitedCount += visited.size();
            }
        }
        assertThat(visitedCount).isGreaterThan(1_000);
    }

    /** Keys repeat, are prefixes of each other, and have bytes of both signs. */
    private static String drawKey(Random random) {
        StringBuilder key = new StringBuilder();
        for (int remainingCount = 1 + random.nextInt(4); remainingCount > 0; remainingCount--) {
            key.append(HEX.toHexDigits((byte) (50 * random.nextInt(5))));
        }
        return key.toString();
    }
}
