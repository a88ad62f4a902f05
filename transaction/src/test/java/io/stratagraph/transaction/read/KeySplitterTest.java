package io.stratagraph.transaction.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeySplitterTest {
    private final Random random = new Random(1);
    private final KeySplitter splitter = new KeySplitter();

    @Test
    void linksEachKeyIntoTheChainOfItsPartition() {
        for (int run = 0; run < 500; run++) {
            checkRandomKeys(SlotTable.divideEvenly(random.nextInt(1, 130)));
        }
    }

    @Test
    void failedCallDoesNotAffectTheNextOne() {
        SlotTable slots = SlotTable.divideEvenly(2);
        assertThatThrownBy(() -> splitter.splitKeys(new int[] {3, 0, 1}, 3, new int[3], slots, (_, _, _) -> {}))
                .isInstanceOf(IndexOutOfBoundsException.class);

        checkRandomKeys(slots);
    }

    private void checkRandomKeys(SlotTable slots) {
        List<ElementId> keys = random.longs(random.nextInt(1, 200), 0, 300)
                .mapToObj(ElementId::of)
                .toList();
        int[] nextKeyIndexes = keys.stream().mapToInt(ElementId::getSlot).toArray();
        int[] keyIndexes = IntStream.range(0, keys.size())
                .filter(_ -> random.nextBoolean())
                .toArray();
        boolean splitsAll = random.nextBoolean();
        Map<Integer, List<Integer>> chains = new HashMap<>();

        splitter.splitKeys(
                splitsAll ? null : keyIndexes,
                splitsAll ? keys.size() : keyIndexes.length,
                nextKeyIndexes,
                slots,
                (partition, first, count) -> assertThat(chains.put(
                                partition,
                                Stream.iterate(first, index -> nextKeyIndexes[index])
                                        .limit(count)
                                        .toList()))
                        .isNull());

        assertThat(chains)
                .isEqualTo((splitsAll ? IntStream.range(0, keys.size()) : IntStream.of(keyIndexes))
                        .boxed()
                        .collect(Collectors.groupingBy(
                                index -> slots.getPartition(keys.get(index).getSlot()))));
    }
}
