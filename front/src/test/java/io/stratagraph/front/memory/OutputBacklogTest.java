package io.stratagraph.front.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutputBacklogTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.addNode("front").start().getLoop();
    private final MemoryPool pool = new MemoryPool(1_000);
    private final MemoryAccount exemptAccount = pool.openAccount(null);
    private final List<String> evictedNames = new ArrayList<>();

    private OutputBacklog createBacklog(String name, long byteCount) {
        OutputBacklog backlog = new OutputBacklog(loop, pool, exemptAccount, () -> evictedNames.add(name));
        backlog.setByteCount(byteCount);
        return backlog;
    }

    @Test
    void pausesProducersUntilTheClientHasRead() {
        OutputBacklog backlog = createBacklog("reader", 300);
        CompletableFuture<Void> capacity = backlog.awaitCapacity();
        backlog.setByteCount(100);
        assertThat(capacity).isNotDone();
        assertThat(pool.getReservedBytes()).isEqualTo(100);

        backlog.setByteCount(0);

        assertThat(capacity).isCompleted();
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void exemptsNewOutputUpToAQuarterOfThePool() {
        pool.openAccount(null).forceReserve(550);
        createBacklog("first", 240);
        createBacklog("second", 200);

        assertThat(pool.openAccount(null).tryReserve(150)).isTrue();
        assertThat(evictedNames).containsExactly("second");
        simulation.runFor(Duration.ofNanos(2 * OutputBacklog.GRACE_NANOS));

        assertThat(pool.openAccount(null).tryReserve(150)).isTrue();
        assertThat(evictedNames).containsExactly("second", "first");
    }
}
