package io.stratagraph.storage.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.work.MemoryPool;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ApplyBudgetTest {
    private final ApplyBudget budget = new ApplyBudget(new MemoryPool(32 << 20));
    private final ApplyBudget.Share first = budget.openShare();
    private final ApplyBudget.Share second = budget.openShare();
    private final AtomicInteger resumeCount = new AtomicInteger();

    @Test
    void admitsOneLargeEntryAtATimeAndSmallOnesBesideIt() {
        assertThat(tryBeginEntry(first, true)).isTrue();
        assertThat(tryBeginEntry(second, false)).isTrue();
        assertThat(tryBeginEntry(second, true)).isFalse();

        first.close();

        assertThat(resumeCount).hasValue(1);
        assertThat(tryBeginEntry(second, true)).isTrue();
    }

    @Test
    void unwrittenChangesPauseTheirOwnReplicaAndAllLargeEntries() {
        first.endEntry(40 << 20);
        assertThat(tryBeginEntry(first, false)).isFalse();
        assertThat(tryBeginEntry(second, false)).isTrue();
        assertThat(tryBeginEntry(second, true)).isFalse();

        first.setDirtyBytes(0);

        assertThat(resumeCount).hasValue(2);
        assertThat(tryBeginEntry(first, false)).isTrue();
        assertThat(tryBeginEntry(second, true)).isTrue();
    }

    @Test
    void loopsOfOneNodeShareTheMemoryForCopies() {
        List<ApplyBudget.Share> shares = MemoryPool.createPools(2, 32 << 20).stream()
                .map(pool -> new ApplyBudget(pool).openShare())
                .toList();

        assertThat(shares.getFirst().tryReserveCopies(200 << 20)).isTrue();
        assertThat(shares.getLast().tryReserveCopies(10 << 20)).isFalse();
        shares.getFirst().endEntry(0);
        assertThat(shares).allMatch(share -> share.tryReserveCopies(30 << 20));
    }

    private boolean tryBeginEntry(ApplyBudget.Share share, boolean isLarge) {
        return share.tryBeginEntry(isLarge, resumeCount::incrementAndGet);
    }
}
