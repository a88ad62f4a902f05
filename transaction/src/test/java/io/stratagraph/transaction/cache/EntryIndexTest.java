package io.stratagraph.transaction.cache;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EntryIndexTest {
    @Property(tries = 100, seed = "1")
    void behavesLikeAMap(@ForAll long seed) {
        Random random = new Random(seed);
        // Tags near 0 have their homes at both ends of the array, so their probes wrap around.
        int[] tags = random.ints(random.nextInt(1, 200))
                .map(tag -> tag >> random.nextInt(6))
                .toArray();
        EntryIndex index = new EntryIndex();
        Int2IntMap expected = new Int2IntOpenHashMap();
        for (int step = 1; step < 2_000; step++) {
            int tag = tags[random.nextInt(tags.length)];
            int location = random.nextBoolean() ? step : -step;
            switch (random.nextInt(3)) {
                case 0 -> assertThat(index.putLocation(tag, location)).isEqualTo(expected.put(tag, location));
                case 1 -> assertThat(index.removeLocation(tag)).isEqualTo(expected.remove(tag));
                default ->
                    assertThat(EntryIndex.findLocation(index.getWords(), tag)).isEqualTo(expected.get(tag));
            }
        }
    }
}
