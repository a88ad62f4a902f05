package io.stratagraph.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RateSearchTest {
    @Property(tries = 100, seed = "1")
    void endsWithinFivePercentOfTheCapacity(@ForAll @IntRange(min = 200, max = 1_000_000) int capacity) {
        RateSearch search = new RateSearch(1000);
        int bestRate = 0;
        for (OptionalInt rate = OptionalInt.of(1000); rate.isPresent(); ) {
            boolean hasPassed = rate.getAsInt() <= capacity;
            bestRate = hasPassed ? rate.getAsInt() : bestRate;
            rate = search.recordResult(rate.getAsInt(), hasPassed);
        }
        assertThat(bestRate).isBetween((int) (capacity / 1.05), capacity);
    }
}
