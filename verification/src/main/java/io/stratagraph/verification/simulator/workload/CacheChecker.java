package io.stratagraph.verification.simulator.workload;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.transaction.cache.FrontCache;
import io.stratagraph.transaction.read.ReadBatcher;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.history.Violation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Acts as a further lane of each front server that has a cache. It reads random rows and lists through the cache, which keeps that
 * warm for the clients, and compares them with what storage returns at the same timestamp. That second read comes later, because it
 * would otherwise raise the commits that a wrong cache lets slip below the snapshot.
 */
public final class CacheChecker {
    private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long MAX_SNAPSHOT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long COMPARISON_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
    private static final List<String> KEYS = List.of(Accounts.SCORE, Accounts.BALANCE, Accounts.EMAIL, Accounts.TAGS);

    private record Lane(FrontProcess front, ReadBatcher cachedReads, ReadBatcher storageReads) {}

    /** Reads through the cache, and returns the comparison, which completes with a difference or an empty string. */
    private interface Probe
            extends Function<Snapshot, CompletableFuture<Function<Snapshot, CompletableFuture<String>>>> {}

    private final SimulatedCluster cluster;
    private final Accounts accounts;
    private final RandomGenerator random;
    private final Map<FrontCache, Lane> lanes = new HashMap<>();
    private boolean isRunning;

    public CacheChecker(SimulatedCluster cluster, Accounts accounts) {
        this.cluster = cluster;
        this.accounts = accounts;
        this.random = accounts.getRandom();
    }

    /** Starts to probe, if the front servers have caches. A difference ends the simulation with a {@link Violation}. */
    public void start() {
        isRunning = cluster.getLayout().frontCache() != null;
        probePeriodically();
    }

    public void stop() {
        isRunning = false;
    }

    /** Probes once within {@code delayNanos}, such as while a write is under way. */
    public void scheduleProbe(long delayNanos) {
        if (isRunning) {
            cluster.getSimulation().schedule(random.nextLong(delayNanos), this::probeAnyFront);
        }
    }

    private void probePeriodically() {
        if (isRunning) {
            probeAnyFront();
            cluster.getSimulation().schedule(random.nextLong(MAX_PROBE_INTERVAL_NANOS), this::probePeriodically);
        }
    }

    private void probeAnyFront() {
        ClusterNode node = accounts.drawFrom(cluster.getNodes(NodeRole.FRONT));
        FrontProcess front = node.findFront();
        FrontCache cache = node.findCache();
        if (front != null && cache != null && front.view().isReady()) {
            Probe probe = random.nextInt(3) == 0 ? drawRowProbe() : drawListProbe();
            front.call(_ -> runProbe(lanes.computeIfAbsent(cache, _ -> createLane(front, cache)), probe))
                    .whenComplete((difference, error) -> report(node, difference, error));
        }
    }

    private void report(ClusterNode node, @Nullable String difference, @Nullable Throwable error) {
        if (error == null ? !"".equals(difference) : !(Futures.unwrap(error) instanceof StratagraphException)) {
            cluster.getSimulation().schedule(0, () -> {
                throw new Violation("Front cache of %s: %s".formatted(node, error == null ? difference : error));
            });
        }
    }

    private static Lane createLane(FrontProcess front, FrontCache cache) {
        ReadBatcher cachedReads = new ReadBatcher(front.runtime(), front.view(), ReadPolicy.LEADER);
        cachedReads.setCache(cache.createReader(front.runtime().getLoop(), front.view()));
        return new Lane(front, cachedReads, new ReadBatcher(front.runtime(), front.view(), ReadPolicy.LEADER));
    }

    private CompletableFuture<String> runProbe(Lane lane, Probe probe) {
        EventLoop loop = lane.front.runtime().getLoop();
        long ageNanos = random.nextInt(4) == 0 ? random.nextLong(MAX_SNAPSHOT_AGE_NANOS) : 0;
        return lane.front
                .view()
                .getSnapshotTimestamp()
                .thenCompose(timestamp -> loop.delay(ageNanos)
                        .thenCompose(_ -> probe.apply(openSnapshot(lane.front, lane.cachedReads, timestamp)))
                        .thenCompose(comparison -> loop.delay(COMPARISON_DELAY_NANOS)
                                .thenCompose(_ ->
                                        comparison.apply(openSnapshot(lane.front, lane.storageReads, timestamp)))));
    }

    private static Snapshot openSnapshot(FrontProcess front, ReadBatcher batcher, long timestamp) {
        RequestContext context = front.transactions().createContext(front.getDeadlineNanos(READ_TIMEOUT));
        return new Snapshot(front.view(), batcher, timestamp, context, new ReadCounters());
    }

    private Probe drawRowProbe() {
        List<ElementId> ids = drawIds();
        VertexQuery query = new VertexQuery(
                accounts.drawFrom(List.of(List.of(), List.of(Accounts.LABEL))),
                drawFilters(Accounts.SCORE),
                true,
                random.nextBoolean() ? null : List.of(accounts.drawFrom(KEYS)));
        return cached -> cached.readVertices(ids, query)
                .thenApply(actual -> stored -> stored.readVertices(ids, query)
                        .thenApply(
                                expected -> actual.equals(expected) ? "" : describe(query, stored, actual, expected)));
    }

    private Probe drawListProbe() {
        List<ElementId> ids = drawIds();
        AdjacencyQuery query = new AdjacencyQuery(
                random.nextBoolean() ? Direction.OUT : Direction.IN,
                accounts.drawFrom(List.of(
                        List.of(Accounts.PAID), List.of(Accounts.KNOWS), List.of(Accounts.PAID, Accounts.KNOWS))),
                random.nextInt(8) == 0 ? accounts.drawId() : null,
                drawFilters(Accounts.CREATED_AT),
                random.nextBoolean() ? null : new PropertyOrder(Accounts.CREATED_AT, random.nextInt(4) > 0),
                accounts.drawLimit(),
                AdjacencyQuery.Output.EDGES,
                null);
        AdjacencyQuery unlimited = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                query.filters(),
                query.order(),
                AdjacencyQuery.NO_LIMIT,
                query.output(),
                null);
        return cached -> readLists(cached, ids, query)
                .thenApply(actual -> stored -> readLists(stored, ids, unlimited)
                        .thenApply(expected -> IntStream.range(0, ids.size())
                                .filter(index -> !isSelection(query, actual.get(index), expected.get(index)))
                                .mapToObj(index -> describe(query, stored, actual.get(index), expected.get(index)))
                                .findFirst()
                                .orElse("")));
    }

    /** Without an order, a limit may select any edges. */
    private static boolean isSelection(AdjacencyQuery query, List<EdgeRecord> actual, List<EdgeRecord> matches) {
        int expectedCount = Math.min(query.limit(), matches.size());
        return query.order() != null
                ? actual.equals(matches.subList(0, expectedCount))
                : actual.size() == expectedCount
                        && new HashSet<>(actual).size() == expectedCount
                        && matches.containsAll(actual);
    }

    private static CompletableFuture<List<List<EdgeRecord>>> readLists(
            Snapshot snapshot, List<ElementId> ids, AdjacencyQuery query) {
        return snapshot.readEdges(ids, query)
                .thenCompose(pages -> Futures.collectAll(pages.stream()
                        .map(page -> page.collectItems(AdjacencyQuery.NO_LIMIT))
                        .toList()));
    }

    /** One id often lies in a partition that has a leader while another has none. */
    private List<ElementId> drawIds() {
        return random.nextInt(3) == 0 ? List.of(accounts.drawId()) : accounts.getIds();
    }

    private List<PropertyFilter> drawFilters(String key) {
        List<Operator> operators = List.of(Operator.EQ, Operator.GT, Operator.GTE, Operator.LT, Operator.NEQ);
        return Stream.generate(() -> PropertyFilter.of(key, accounts.drawFrom(operators), accounts.drawScore()))
                .limit(accounts.drawFrom(List.of(0, 0, 0, 1, 1, 2)))
                .toList();
    }

    private static String describe(Object query, Snapshot snapshot, List<?> actual, List<?> expected) {
        return "at timestamp=%d, query=%s returned %s, but storage has %s"
                .formatted(snapshot.getTimestamp(), query, actual, expected);
    }
}
