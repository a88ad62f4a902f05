package io.stratagraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.Timestamps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TransactionIdsTest {
    @Test
    void attemptsOfAdjacentTimestampsNeverShareAnId() {
        List<TransactionIds> views = List.of(new TransactionIds(), new TransactionIds());
        Set<Long> ids = new HashSet<>();
        for (int grant = 1; grant <= 6; grant++) {
            TransactionIds view = views.get(grant % 2);
            for (int attempt = 0; attempt < Timestamps.ISSUE_STEP; attempt++) {
                ids.add(view.allocateId(grant * Timestamps.ISSUE_STEP).orElseThrow());
            }
            assertThat(view.allocateId(grant * Timestamps.ISSUE_STEP)).isEmpty();
        }
        assertThat((long) ids.size()).isEqualTo(6 * Timestamps.ISSUE_STEP);
    }
}
