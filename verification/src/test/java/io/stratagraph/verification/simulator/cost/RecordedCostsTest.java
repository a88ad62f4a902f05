package io.stratagraph.verification.simulator.cost;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RecordedCostsTest {
    @Test
    void noCountExceedsItsRecordedValue() throws IOException, InterruptedException {
        CostTable recorded = CostTable.parseText(Files.readString(Path.of("..").resolve(CostOptions.RECORDED_FILE)));
        CostTable table = CostProcess.countCosts(1, false, List.of());
        assertThat(table.rows()).containsOnlyKeys(recorded.rows().keySet());
        assertThat(table.listChanges(recorded))
                .as(
                        "If these costs are intended, run `bin/simulate --costs --record` and give the reason in the commit")
                .noneMatch(CostTable.Change::isGrowth);
        assertThat(table.rows().get("standard/mixed"))
                .as("A count of 0 means that its counter is disconnected")
                .allSatisfy((_, value) -> assertThat(value).isPositive());
    }
}
