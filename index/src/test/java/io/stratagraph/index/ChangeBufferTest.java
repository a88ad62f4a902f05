package io.stratagraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.protocol.index.Postings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChangeBufferTest {
    @Property(seed = "1", tries = 20)
    void behavesAsSortedMap(@ForAll long seed) {
        Random random = new Random(seed);
        ChangeBuffer buffer = new ChangeBuffer();
        TreeMap<byte[], PostingChange> expected = new TreeMap<>(Postings.ASCENDING);
        for (int round = 0; round < 40; round++) {
            // Rounds that only remove empty whole leaves.
            boolean removes = round % 20 >= 10;
            for (int step = 0; step < 300; step++) {
                byte[] posting = createPosting(random);
                PostingChange change = removes ? null : PostingChange.values()[random.nextInt(3)];
                buffer.update(posting, old -> {
                    assertThat(old).isEqualTo(expected.get(posting));
                    return change;
                });
                expected.compute(posting, (key, old) -> change);
            }
            byte[] start = createPosting(random);

            assertThat(buffer.size()).isEqualTo(expected.size());
            assertEntries(buffer.openCursor(start, false), expected.tailMap(start, true));
            assertEntries(
                    buffer.openCursor(start, true),
                    expected.headMap(start, false).descendingMap());
            List<byte[]> visited = new ArrayList<>();
            buffer.forEach((posting, change) -> visited.add(posting));
            assertThat(visited).containsExactlyElementsOf(expected.keySet());
        }
    }

    private static void assertEntries(ChangeBuffer.Cursor cursor, Map<byte[], PostingChange> expected) {
        expected.forEach((posting, change) -> {
            assertThat(cursor.next()).isEqualTo(posting);
            assertThat(cursor.getChange()).isEqualTo(change);
        });
        assertThat(cursor.next()).isNull();
    }

    private static byte[] createPosting(Random random) {
        return Arrays.copyOf(new byte[] {(byte) random.nextInt(256)}, 1 + 40 * random.nextInt(2));
    }
}
