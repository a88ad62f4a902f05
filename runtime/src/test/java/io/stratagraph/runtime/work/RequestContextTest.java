package io.stratagraph.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestContextTest {
    private final MemoryPool pool = new MemoryPool(1000);

    @Test
    void failsTheLargestRequestWhenMemoryRunsOut() {
        RequestContext large = createContext();
        RequestContext small = createContext();
        large.reserveMemory(900);
        small.reserveMemory(200);

        assertThatThrownBy(large::throwIfCancelled).hasMessageStartingWith("RETRYABLE");
        assertThatThrownBy(() -> createContext().reserveMemory(900)).hasMessageStartingWith("RETRYABLE");
        assertThatThrownBy(() -> createContext().reserveMemory(1001)).hasMessageStartingWith("INVALID_REQUEST");
        assertThat(small.getCancellation()).isNull();
        assertThat(pool.getReservedBytes()).isEqualTo(200);
    }

    @Test
    void keepsThePoolEqualToTheSumOfItsAccountsAndWithinItsLimit() {
        SplittableRandom random = new SplittableRandom(1);
        List<MemoryAccount> accounts = new ArrayList<>(
                Stream.generate(() -> createContext().getMemory()).limit(20).toList());
        for (int step = 0; step < 20_000; step++) {
            int index = random.nextInt(accounts.size());
            MemoryAccount account = accounts.get(index);
            switch (random.nextInt(4)) {
                case 0 -> account.release(random.nextLong(account.getReservedBytes() + 1));
                case 1 -> accounts.set(index, createContext().getMemory()).close();
                default -> account.tryReserve(random.nextInt(300));
            }
            assertThat(pool.getReservedBytes())
                    .isEqualTo(accounts.stream()
                            .mapToLong(MemoryAccount::getReservedBytes)
                            .sum())
                    .isLessThanOrEqualTo(1000);
        }
    }

    @Test
    void lendsHalfOfTheOtherLoopsSharesToALargeRequest() {
        List<MemoryPool> pools = MemoryPool.createPools(4, 1000);
        MemoryAccount large = pools.get(0).openAccount(null);
        MemoryAccount other = pools.get(1).openAccount(null);
        assertThat(large.tryReserve(2501)).isFalse();
        assertThat(large.tryReserve(2500)).isTrue();
        assertThat(other.tryReserve(500)).isTrue();
        assertThat(other.tryReserve(1)).isFalse();
        large.close();
        assertThat(other.tryReserve(2000)).isTrue();
    }

    @Test
    void demotesAReadByItsWork() {
        RequestContext context = createContext();
        context.recordWork(RequestContext.SHORT_READ_WORK_UNITS);
        assertThat(context.getWorkClass()).isEqualTo(WorkClass.SHORT_READ);
        context.recordWork(1);
        assertThat(context.getWorkClass()).isEqualTo(WorkClass.BACKGROUND);
    }

    private RequestContext createContext() {
        return new RequestContext(pool, WorkClass.SHORT_READ, 0);
    }
}
