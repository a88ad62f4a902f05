package io.stratagraph.model.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AppendedValuesTest {
    @Test
    void appendingToAnyVersionChangesNoOther() {
        SplittableRandom random = new SplittableRandom(1);
        List<List<PropertyValue>> versions = new ArrayList<>(List.of(List.of()));
        List<List<PropertyValue>> expected = new ArrayList<>(List.of(List.of()));
        for (int number = 0; number < 1_000; number++) {
            int base = random.nextInt(8) == 0 ? random.nextInt(versions.size()) : number;
            versions.add(AppendedValues.appendValue(versions.get(base), PropertyValue.of(number)));
            expected.add(new ArrayList<>(expected.get(base)));
            expected.getLast().add(PropertyValue.of(number));

            List<PropertyValue> other = versions.get(random.nextInt(versions.size()));
            int sharedCount = AppendedValues.countSharedValues(other, versions.getLast());
            assertThat(other.subList(0, sharedCount))
                    .isEqualTo(expected.getLast().subList(0, sharedCount));
        }
        assertThat(versions).isEqualTo(expected);
    }

    @Test
    void aChainOfAppendsHasOneNewValueEach() {
        List<PropertyValue> values = AppendedValues.appendValue(List.of(PropertyValue.of(0)), PropertyValue.of(1));
        for (int number = 2; number < 1_000; number++) {
            List<PropertyValue> longer = AppendedValues.appendValue(values, PropertyValue.of(number));
            assertThat(AppendedValues.listNewValues(values, longer)).containsExactly(PropertyValue.of(number));
            values = longer;
        }
    }
}
