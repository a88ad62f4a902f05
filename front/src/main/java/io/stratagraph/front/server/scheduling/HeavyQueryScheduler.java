package io.stratagraph.front.server.scheduling;

import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RateLimit;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Paces the executor's background queries while their lane also serves short requests. Confined to the lane's loop.
 *
 * <p>Priorities do not protect short requests from the garbage collector, which stops the process for as long as it copies
 * the objects that heavy queries have recently allocated and still hold. So few such queries run at a time, and their time
 * and the growth of their memory are rate-limited. See journal/decisions/isolation.md.
 */
public final class HeavyQueryScheduler {
    /** On a busy lane, a query is large after this much work, which takes about half a second. */
    static final long LARGE_WORK_UNITS = 100 * RequestContext.SHORT_READ_WORK_UNITS;

    /** The same on a transactional lane, on which the smaller background queries are paced too. */
    static final long TRANSACTIONAL_LARGE_WORK_UNITS = 10 * RequestContext.SHORT_READ_WORK_UNITS;

    /** About the time between two young collections, so that few queries run within it. */
    static final long TIME_SLICE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A query loses the rest of its time slice when it has waited this long for storage or for its client. */
    private static final long MAX_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    static final long MAX_GROWTH_BYTES_PER_SECOND = 8 << 20;
    private static final long TRANSACTIONAL_GROWTH_BYTES_PER_SECOND = 4 << 20;

    /** The tasks of a tier run for one in this many nanoseconds. Their reads take about as much again outside the tasks. */
    private static final int TIME_DIVISOR = 8;

    /** Unused time is saved up to this much, so that an occasional moderate query is not delayed. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_MODERATE_OWNER_COUNT = 2;
    private static final long MIN_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final LargeQueryQueue runnableTasks;
    private final RequestMix requestMix;

    private final Tier moderateTier;
    private final Tier largeTier;
    private boolean isTimerScheduled;

    public HeavyQueryScheduler(EventLoop loop) {
        this.loop = loop;
        this.runnableTasks = new LargeQueryQueue(task -> loop.execute(WorkClass.BACKGROUND, task));
        this.requestMix = new RequestMix(loop.getNanos());

        this.moderateTier = new Tier(MAX_MODERATE_OWNER_COUNT);
        this.largeTier = new Tier(1);
    }

    /** Records that {@code request} has ended at {@code nowNanos}. */
    public void recordRequest(RequestContext request, long nowNanos) {
        requestMix.recordRequest(request.getWorkClass() == WorkClass.BACKGROUND || request.isPaced(), nowNanos);
    }

    /** Returns the executor of the background tasks of {@code request}, which must be closed when the query ends. */
    public Query openQuery(RequestContext request) {
        Query query = new Query(request);
        request.setBackgroundExecutor(query);
        return query;
    }

    /** Returns the tier in which {@code request} must wait for its next task, or null if it is not paced. */
    private @Nullable Tier selectTier(RequestContext request, long nowNanos) {
        if (requestMix.isTransactional(nowNanos)) {
            return request.getWorkUnits() < TRANSACTIONAL_LARGE_WORK_UNITS ? moderateTier : largeTier;
        }
        return requestMix.isBusy(nowNanos) && request.getWorkUnits() >= LARGE_WORK_UNITS ? largeTier : null;
    }

    /** Starts the tasks that may run now, and sets a timer if others remain. */
    private void dispatchTasks() {
        long nowNanos = loop.getNanos();
        long delayNanos = Math.min(moderateTier.startTasks(nowNanos), largeTier.startTasks(nowNanos));
        if (!isTimerScheduled && delayNanos != Long.MAX_VALUE) {
            isTimerScheduled = true;
            loop.schedule(Math.clamp(delayNanos, MIN_TIMER_NANOS, MAX_TIMER_NANOS), () -> {
                isTimerScheduled = false;
                dispatchTasks();
            });
        }
    }

    /** Gives time slices to its queries in turn. */
    private final class Tier {
        /** The queries with a task that has not started, oldest first. */
        final SequencedSet<Query> waiting = new LinkedHashSet<>();

        /** The queries that have a time slice; at most {@code maxOwnerCount}. */
        final List<Query> owners = new ArrayList<>();

        final RateLimit timeLimit = new RateLimit(BURST_NANOS, loop.getNanos());
        final int maxOwnerCount;

        final RateLimit growthLimit = new RateLimit(TIME_SLICE_NANOS, loop.getNanos());

        /** The last arrival, until it gets a time slice. It may take every other slice, so it does not wait behind a burst. */
        @Nullable
        Query newestQuery;

        boolean prefersNewest;

        Tier(int maxOwnerCount) {
            this.maxOwnerCount = maxOwnerCount;
        }

        /** Returns the time until the rate limits allow a further task, or {@link Long#MAX_VALUE} if none waits. */
        long startTasks(long nowNanos) {
            long delayNanos = Math.max(timeLimit.getDelayNanos(nowNanos), growthLimit.getDelayNanos(nowNanos));
            owners.removeIf(owner -> nowNanos - owner.sliceStartNanos >= TIME_SLICE_NANOS
                    || (owner.tasks.isEmpty() && nowNanos - owner.lastTaskNanos >= MAX_IDLE_NANOS));

            if (prefersNewest
                    && newestQuery != null
                    && delayNanos <= 0
                    && owners.size() < maxOwnerCount
                    && waiting.contains(newestQuery)) {
                waiting.addFirst(newestQuery);
            }
            for (Iterator<Query> queries = waiting.iterator(); queries.hasNext(); ) {
                Query query = queries.next();
                boolean isPaced = selectTier(query.request, nowNanos) != null;
                if (!isPaced || (delayNanos <= 0 && tryAcquireSlice(query, nowNanos))) {
                    queries.remove();
                    query.startTasks(isPaced ? this : null, nowNanos);
                }
            }

            return waiting.isEmpty() ? Long.MAX_VALUE : delayNanos;
        }

        void chargeGrowth(long byteCount, long nowNanos) {
            long bytesPerSecond = requestMix.isTransactional(nowNanos)
                    ? TRANSACTIONAL_GROWTH_BYTES_PER_SECOND
                    : MAX_GROWTH_BYTES_PER_SECOND;
            growthLimit.addCost(byteCount * (TimeUnit.SECONDS.toNanos(1) / bytesPerSecond), nowNanos);
        }

        private boolean tryAcquireSlice(Query query, long nowNanos) {
            if (owners.size() < maxOwnerCount && !owners.contains(query)) {
                owners.add(query);
                prefersNewest = !query.equals(newestQuery);
                newestQuery = prefersNewest ? newestQuery : null;

                query.sliceStartNanos = nowNanos;
                query.sliceGrowthBytes = 0;
            }
            return owners.contains(query);
        }
    }

    /** The slices of one query, and the decoding of its large reads. */
    public final class Query implements Executor, AutoCloseable {
        private final RequestContext request;
        private @Nullable Runnable cancelListener;
        private @Nullable Tier tier;

        /** Not empty exactly while the query waits in its {@code tier}. */
        private final List<Runnable> tasks = new ArrayList<>(0);

        private boolean isClosed;
        private long peakBytes;
        private long sliceGrowthBytes;
        private long sliceStartNanos;
        private long lastTaskNanos;

        private Query(RequestContext request) {
            this.request = request;
        }

        @Override
        public void execute(Runnable newTask) {
            if (request.getCancellation() != null) {
                loop.execute(WorkClass.SHORT_READ, newTask);
                return;
            }
            setTier(isClosed ? null : selectTier(request, loop.getNanos()));
            request.setPaced(tier != null && requestMix.isTransactional(loop.getNanos()));
            tasks.add(newTask);
            if (tier == null) {
                startTasks(null, 0);
                return;
            }
            tier.waiting.add(this);
            if (cancelListener == null) {
                tier.newestQuery = tier.equals(moderateTier) ? this : null;
                cancelListener = this::leaveTier;
                request.addCancelListener(cancelListener);
            }
            dispatchTasks();
        }

        /** What the query has allocated in its last time slice has probably not survived a collection, and is refunded. */
        @Override
        public void close() {
            isClosed = true;
            if (cancelListener != null) {
                request.removeCancelListener(cancelListener);
                if (tier != null && tier.owners.contains(this)) {
                    tier.chargeGrowth(-sliceGrowthBytes, loop.getNanos());
                }
                leaveTier();
            }
        }

        private void setTier(@Nullable Tier newTier) {
            if (tier != null && !tier.equals(newTier)) {
                tier.waiting.remove(this);
                tier.owners.remove(this);
                tier.newestQuery = equals(tier.newestQuery) ? null : tier.newestQuery;
            }
            tier = newTier;
        }

        /** A cancelled query needs its task to release its memory. */
        private void leaveTier() {
            setTier(null);
            tasks.forEach(task -> loop.execute(WorkClass.SHORT_READ, task));
            tasks.clear();
            dispatchTasks();
        }

        private void startTasks(@Nullable Tier chargedTier, long nowNanos) {
            lastTaskNanos = nowNanos;
            tasks.forEach(task -> runnableTasks.submitTask(request, () -> runTask(task, chargedTier)));
            tasks.clear();
        }

        private void runTask(Runnable started, @Nullable Tier chargedTier) {
            long startNanos = loop.getNanos();
            started.run();
            long nowNanos = loop.getNanos();
            long growthBytes = Math.max(0, request.getMemory().getReservedBytes() - peakBytes);
            peakBytes += growthBytes;
            if (chargedTier != null) {
                sliceGrowthBytes += growthBytes;
                chargedTier.chargeGrowth(growthBytes, nowNanos);
                chargedTier.timeLimit.addCost((nowNanos - startNanos) * TIME_DIVISOR, nowNanos);
            }
        }
    }
}
