package io.stratagraph.model.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EquivalenceMapTest {
    @Test
    void keepsOneEntryPerValueUnderItsFirstRepresentation() {
        List<List<Object>> equivalenceClasses = List.of(
                List.of(0.0, -0.0),
                List.of(0),
                List.of(
                        Date.from(Instant.EPOCH),
                        Instant.EPOCH.atOffset(ZoneOffset.UTC),
                        Instant.EPOCH.atOffset(ZoneOffset.MAX)));
        Random random = new Random(1);
        EquivalenceMap<Integer> map = new EquivalenceMap<>();
        Map<Object, Integer> expected = new HashMap<>();
        for (int trial = 0; trial < 2_000; trial++) {
            List<Object> keys = equivalenceClasses.get(random.nextInt(equivalenceClasses.size()));
            Object key = keys.get(random.nextInt(keys.size()));
            Object expectedKey =
                    keys.stream().filter(expected::containsKey).findAny().orElse(key);

            assertThat(map.get(key)).isEqualTo(expected.get(expectedKey));
            if (random.nextInt(3) == 0) {
                assertThat(map.remove(key)).isEqualTo(expected.remove(expectedKey));
            } else {
                assertThat(map.put(key, trial)).isEqualTo(expected.put(expectedKey, trial));
            }
            assertThat(new HashMap<>(map)).isEqualTo(expected);
        }
    }
}
