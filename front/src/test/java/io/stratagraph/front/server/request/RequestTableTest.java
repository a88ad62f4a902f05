package io.stratagraph.front.server.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.server.scheduling.AdmissionControl;
import io.stratagraph.front.server.scheduling.AdmissionControl.Priority;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTableTest {
    private static final int MAX_STALLED_COUNT = 10;

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.addNode("front").start().getLoop();
    private final MemoryPool pool =
            new MemoryPool((long) MAX_STALLED_COUNT * RequestTable.POOL_BYTES_PER_STALLED_REQUEST);
    private long queueDelayNanos;
    private boolean hasLeaderlessPartition;
    private final RequestTable table = new RequestTable(loop, pool, _ -> queueDelayNanos, () -> hasLeaderlessPartition);

    private ActiveRequest startRequest(long timeoutMillis) {
        ActiveRequest request = new ActiveRequest(pool, loop.getNanos(), timeoutMillis);
        request.reserveMemory(100);
        table.addRequest(request);
        request.getOutcome().whenComplete((_, _) -> table.removeRequest(request));
        return request;
    }

    @Test
    void failsEachRequestAtItsDeadlineWhateverItWaitsFor() {
        Random random = new Random(1);
        List<Long> overdueNanos = new ArrayList<>();
        for (int count = 0; count < 500; count++) {
            ActiveRequest request = startRequest(1 + random.nextInt(900));
            request.getOutcome()
                    .whenComplete((_, _) -> overdueNanos.add(
                            loop.getNanos() - request.getContext().getDeadlineNanos()));
            simulation.runFor(Duration.ofMillis(random.nextInt(10) == 0 ? 1_000 : 3));
        }
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(overdueNanos).hasSize(500).allMatch(nanos -> nanos >= 0 && nanos < 2 * RequestTable.TICK_NANOS);
        assertThat(table.listRequests()).isEmpty();
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void neverCallsACommitThatMayHaveBegunRetryable() {
        ActiveRequest committed = startRequest(50);
        ActiveRequest unresolved = startRequest(50);
        ActiveRequest unstarted = startRequest(50);
        committed.startCommit();
        unresolved.startCommit();

        simulation.runFor(Duration.ofMillis(100));
        committed.finish(null, loop.getNanos());
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(committed.getOutcome()).isCompleted();
        assertThat(unresolved.getOutcome().exceptionNow()).hasMessageStartingWith("UNKNOWN_OUTCOME:");
        assertThat(unstarted.getOutcome().exceptionNow()).hasMessageStartingWith("RETRYABLE:");
        assertThatThrownBy(unstarted::startCommit).isInstanceOf(StratagraphException.class);
        assertThat(unstarted.tryStartResponse()).isFalse();
    }

    @Test
    void callsATimeoutBetweenAttemptsRetryableUnlessOneHadNoOutcome() {
        ActiveRequest queued = startRequest(50);
        ActiveRequest unresolved = startRequest(50);
        queued.startRepeatableCommit().run();
        unresolved.startCommit();
        unresolved.startRepeatableCommit().run();

        simulation.runFor(Duration.ofSeconds(2));

        assertThat(queued.getOutcome().exceptionNow()).hasMessageStartingWith("RETRYABLE:");
        assertThat(unresolved.getOutcome().exceptionNow()).hasMessageStartingWith("UNKNOWN_OUTCOME:");
    }

    @Test
    void blamesNoNodeForATimeout() {
        ActiveRequest request = startRequest(50);

        request.finish(
                StratagraphException.retryable("No leader of partition=1 responded"),
                request.getContext().getDeadlineNanos());

        assertThat(request.getOutcome().exceptionNow())
                .hasMessage("RETRYABLE: the request did not finish within evaluationTimeout=50 ms");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsOldRequestsWhileQueuesExplainTheirAge(boolean isLeaderless) {
        hasLeaderlessPartition = isLeaderless;
        queueDelayNanos = Duration.ofMillis(500).toNanos();
        IntStream.range(0, 100).forEach(_ -> startRequest(30_000));

        simulation.runFor(Duration.ofSeconds(3));
        assertThat(table.getForegroundCount()).isEqualTo(100);
        queueDelayNanos = 0;
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(table.getForegroundCount()).isZero();
    }

    @Test
    void leavesRequestsOutOfTheLoadEarlyInAnOutageWithoutFailingThem() {
        hasLeaderlessPartition = true;
        IntStream.range(0, 100).forEach(_ -> startRequest(30_000));

        simulation.runFor(Duration.ofMillis(60));
        assertThat(table.getForegroundCount()).isZero();
        simulation.runFor(Duration.ofMillis(900));

        assertThat(table.listRequests()).hasSize(100);
    }

    /** Of 20 requests per millisecond, half wait 1.2 s for a leader, and the others take 5 ms. */
    @Test
    void requestsThatWaitForALeaderCauseNoRefusal() {
        AdmissionControl admission = new AdmissionControl();
        MemoryPool largePool = new MemoryPool(1L << 30);
        RequestTable outageTable = new RequestTable(loop, largePool, _ -> 0, () -> true);
        for (int millis = 0; millis < 3_000; millis++) {
            for (int index = 0; index < 20; index++) {
                assertThat(admission.tryAdmit(loop.getNanos(), outageTable.getForegroundCount(), Priority.READ))
                        .isTrue();
                admission.recordAdmission();
                ActiveRequest request = new ActiveRequest(largePool, loop.getNanos(), 30_000);
                outageTable.addRequest(request);
                loop.schedule(
                        Duration.ofMillis(index % 2 == 0 ? 1_200 : 5).toNanos(),
                        () -> outageTable.removeRequest(request));
            }
            admission.recordDelay(loop.getNanos(), 0, 0, outageTable.getForegroundCount());
            simulation.runFor(Duration.ofMillis(1));
        }
    }

    @Test
    void boundsStalledRequestsAndLeavesThemOutOfTheLoad() {
        ActiveRequest heavy = startRequest(30_000);
        heavy.getContext().recordWork(1_000_000);
        IntStream.range(0, 100).forEach(_ -> startRequest(30_000));

        simulation.runFor(Duration.ofMillis(100));
        assertThat(table.getForegroundCount()).isEqualTo(100);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(table.getForegroundCount()).isZero();
        assertThat(table.listRequests()).hasSize(MAX_STALLED_COUNT).contains(heavy);
    }
}
