package io.stratagraph.front.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeavyQuerySchedulerTest {
    private static final Duration READ_LATENCY = Duration.ofMillis(1);
    private static final Duration TIME_SLICE = Duration.ofNanos(HeavyQueryScheduler.TIME_SLICE_NANOS);

    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.addNode("front").start().getLoop();
    private final MemoryPool pool = new MemoryPool(1L << 40);
    private final HeavyQueryScheduler scheduler = new HeavyQueryScheduler(loop);

    /** Alternates between a task that keeps {@code bytesPerTask} and a read, until it is cancelled. */
    private final class EndlessQuery implements Runnable {
        final RequestContext request = new RequestContext(pool, WorkClass.BACKGROUND, Long.MAX_VALUE);
        final HeavyQueryScheduler.Query tasks = scheduler.openQuery(request);
        final long bytesPerTask;
        int taskCount;
        boolean hasEnded;

        EndlessQuery(long bytesPerTask) {
            this.bytesPerTask = bytesPerTask;
            loop.execute(() -> tasks.execute(this));
        }

        @Override
        public void run() {
            if (request.getCancellation() != null) {
                hasEnded = true;
                tasks.close();
                return;
            }
            taskCount++;
            request.recordWork(1_000);
            request.reserveMemory(bytesPerTask);
            loop.schedule(READ_LATENCY.toNanos(), () -> tasks.execute(this));
        }
    }

    @Test
    void delaysNoQueryWithoutShortRequests() {
        List<EndlessQuery> queries = startLargeQueries(20, 1 << 20);
        simulation.runFor(READ_LATENCY.multipliedBy(100));
        assertThat(queries).allMatch(query -> query.taskCount > 90);
    }

    @Test
    void runsLargeQueriesInTurnAndAModerateOneBesideThem() {
        startShortRequests();
        List<EndlessQuery> queries = startLargeQueries(5, 0);

        simulation.runFor(TIME_SLICE.dividedBy(2));
        assertThat(queries).filteredOn(query -> query.taskCount > 0).hasSize(1);

        EndlessQuery moderate = new EndlessQuery(0);
        simulation.runFor(READ_LATENCY.multipliedBy(20));
        assertThat(moderate.taskCount).isGreaterThan(10);

        simulation.runFor(TIME_SLICE.multipliedBy(5));
        assertThat(queries).allMatch(query -> query.taskCount > 500);
    }

    @Test
    void delaysNoModerateQueryBesideShortRequests() {
        startShortRequests();
        List<EndlessQuery> queries =
                Stream.generate(() -> new EndlessQuery(1 << 20)).limit(20).toList();
        simulation.runFor(READ_LATENCY.multipliedBy(100));
        assertThat(queries).allMatch(query -> query.taskCount > 90);
    }

    @Test
    void pacesABurstOfModerateQueriesOnATransactionalLaneAndServesALaterOneEarly() {
        startRequests(WorkClass.SHORT_READ, 2_000);
        List<EndlessQuery> burst =
                Stream.generate(() -> new EndlessQuery(100_000)).limit(150).toList();
        simulation.runFor(TIME_SLICE.dividedBy(2));
        assertThat(burst).allMatch(query -> query.request.isPaced());
        assertThat(pool.getReservedBytes()).isLessThan(2 * HeavyQueryScheduler.MAX_GROWTH_BYTES_PER_SECOND);

        EndlessQuery later = new EndlessQuery(0);
        simulation.runFor(TIME_SLICE.multipliedBy(2));

        assertThat(later.taskCount).isPositive();
        assertThat(burst).filteredOn(query -> query.taskCount > 0).hasSizeBetween(2, 20);
    }

    @Test
    void delaysNoModerateQueryWhereSuchQueriesArePartOfTheWorkload() {
        startRequests(WorkClass.SHORT_READ, 2_000);
        startRequests(WorkClass.BACKGROUND, 100);
        List<EndlessQuery> queries =
                Stream.generate(() -> new EndlessQuery(1 << 20)).limit(20).toList();

        simulation.runFor(READ_LATENCY.multipliedBy(100));

        assertThat(queries).allMatch(query -> query.taskCount > 90 && !query.request.isPaced());
    }

    @Test
    void keepsPacingThroughAStallOfShortRequests() {
        Cancellable shortRequests = startRequests(WorkClass.SHORT_READ, 2_000);
        EndlessQuery query = new EndlessQuery(100_000);

        shortRequests.cancel();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(query.request.isPaced()).isTrue();

        simulation.runFor(Duration.ofSeconds(2));
        assertThat(query.request.isPaced()).isFalse();
    }

    @Test
    void limitsTheGrowthOfMemoryOnlyWhileShortRequestsArrive() {
        Cancellable shortRequests = startShortRequests();
        startLargeQueries(20, 100_000);

        simulation.runFor(Duration.ofSeconds(5));
        long bytesPerSecond = HeavyQueryScheduler.MAX_GROWTH_BYTES_PER_SECOND;
        // The rate limit allows a burst of one time slice, and charges a task only after it has run.
        assertThat(pool.getReservedBytes()).isBetween(5 * bytesPerSecond, 6 * bytesPerSecond + 2 * 100_000);

        shortRequests.cancel();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(pool.getReservedBytes()).isGreaterThan(100 * bytesPerSecond);
    }

    @Test
    void endsAWaitingQueryAsSoonAsItIsCancelled() {
        startShortRequests();
        List<EndlessQuery> queries = startLargeQueries(20, 1 << 30);
        simulation.runFor(TIME_SLICE);

        loop.execute(() -> queries.forEach(query -> query.request.cancel(StratagraphException.retryable("test"))));
        simulation.runFor(READ_LATENCY);

        assertThat(queries).allMatch(query -> query.hasEnded);
    }

    /** Makes the lane busy, but not transactional. */
    private Cancellable startShortRequests() {
        return startRequests(WorkClass.SHORT_READ, 500);
    }

    private Cancellable startRequests(WorkClass workClass, int rate) {
        RequestContext request = new RequestContext(pool, workClass, Long.MAX_VALUE);
        Cancellable requests = loop.scheduleRepeating(
                Duration.ofSeconds(1).toNanos() / rate, () -> scheduler.recordRequest(request, loop.getNanos()));
        simulation.runFor(Duration.ofSeconds(1));
        return requests;
    }

    private List<EndlessQuery> startLargeQueries(int count, long bytesPerTask) {
        List<EndlessQuery> queries = Stream.generate(() -> new EndlessQuery(bytesPerTask))
                .limit(count)
                .toList();
        queries.forEach(query -> query.request.recordWork(HeavyQueryScheduler.LARGE_WORK_UNITS));
        return queries;
    }
}
