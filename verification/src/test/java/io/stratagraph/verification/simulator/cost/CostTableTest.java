package io.stratagraph.verification.simulator.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CostTableTest {
    private static final CostTable RECORDED = createTable("standard/one_hop", 3, 10_000);

    @Test
    void readsItsOwnText() {
        assertThat(CostTable.parseText(RECORDED.formatText())).isEqualTo(RECORDED);
    }

    @Test
    void refusesTextWithAMergeConflict() {
        assertThatIllegalArgumentException().isThrownBy(() -> CostTable.parseText(RECORDED.formatText() + "=======\n"));
    }

    @Test
    void listsOnlyChangesBeyondTheMargins() {
        assertThat(createTable("standard/one_hop", 3.1, 10_400).listChanges(RECORDED))
                .isEmpty();
        assertThat(createTable("standard/one_hop", 4, 5_000).listChanges(RECORDED))
                .map(CostTable.Change::toString)
                .containsExactly(
                        "standard/one_hop round_trips grew from 3.00 to 4.00",
                        "standard/one_hop front_allocated fell from 10000 to 5000");
    }

    @Test
    void countsAnUnrecordedOperationAsGrowth() {
        assertThat(createTable("standard/new", 3, 10_000).listChanges(RECORDED))
                .hasSize(2)
                .allMatch(CostTable.Change::isGrowth);
    }

    private static CostTable createTable(String rowName, double roundTripCount, double frontBytes) {
        Map<Cost, Double> row = new EnumMap<>(Cost.class);
        for (Cost cost : Cost.values()) {
            row.put(cost, 0.0);
        }
        row.putAll(Map.of(Cost.ROUND_TRIPS, roundTripCount, Cost.FRONT_ALLOCATED, frontBytes));
        return new CostTable(Map.of(rowName, row));
    }
}
