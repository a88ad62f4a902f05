package io.stratagraph.verification.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.VersionRange;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyPage;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.ReadPolicy;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.SearchRefreshPolicy;
import io.stratagraph.transaction.TransactionManager;
import io.stratagraph.transaction.cache.CacheOptions;
import io.stratagraph.transaction.read.ReadBatcher;
import io.stratagraph.transaction.read.ReadCounters;
import io.stratagraph.transaction.read.Snapshot;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import io.stratagraph.verification.simulator.workload.SchemaOperator;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The front cache on a simulated cluster. {@code reader} reads through its cache, and another front server writes. */
class FrontCacheTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final String KEY = "time";
    private static final String PAID = "paid";
    private static final String KNOWS = "knows";

    private final Simulation simulation = new Simulation(1);
    private SimulatedCluster cluster;
    private FrontProcess reader;
    private FrontProcess writer;
    private ElementId vertex;
    private ElementId remote;
    private long keyReadCount;
    private long nextLocalId;

    @Test
    void servesAnAcknowledgedWriteOfAnotherFrontServerWithoutReadingAKey() {
        startCluster();
        warmUp(readValue(vertex));

        setValue(vertex, 1L);

        assertThat(readFromCache(readValue(vertex))).isEqualTo(1L);
    }

    @Test
    void returnsThePagesOfStorageAfterUpdatesInPlace() {
        startCluster();
        addEdges(KNOWS, 3);
        addEdges(PAID, 20);
        List<PropertyFilter> window = List.of(PropertyFilter.of(KEY, Operator.GTE, 19L));
        List<String> labels = List.of(PAID, KNOWS);
        PropertyOrder newest = new PropertyOrder(KEY, true);
        List<AdjacencyQuery> queries = new ArrayList<>();
        for (AdjacencyQuery.Output output : AdjacencyQuery.Output.values()) {
            queries.add(AdjacencyQuery.of(Direction.OUT, labels, 10, output));
            queries.add(new AdjacencyQuery(Direction.OUT, labels, null, window, null, 100, output, List.of(KEY)));
            queries.add(new AdjacencyQuery(Direction.OUT, labels, null, List.of(), newest, 5, output, List.of()));
            queries.add(new AdjacencyQuery(Direction.OUT, List.of(KNOWS), remote, List.of(), null, 2, output, null));
        }
        queries.forEach(query -> warmUp(readPage(query)));

        addEdges(PAID, 2);
        addEdges(KNOWS, 1);

        for (AdjacencyQuery query : queries) {
            assertThat(readFromCache(readPage(query))).as("%s", query).isEqualTo(readFromStorage(readPage(query)));
        }
    }

    /** Storage keeps the values of each type in a list of their own, and sorts no float and no NaN. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void selectsTheEdgesOfStorageWhateverTheTypesOfTheirOrderValues(long seed) {
        startCluster();
        Random random = new Random(seed);
        List<Object> values = new ArrayList<>(List.of(1L, 5L, 9L, 7L, 3L, 8L));
        List<AdjacencyQuery> queries = new ArrayList<>();
        for (int limit : List.of(1, 3, 12)) {
            queries.add(AdjacencyQuery.of(Direction.OUT, List.of(KNOWS, PAID), limit, AdjacencyQuery.Output.EDGES));
            List<PropertyFilter> window = List.of(PropertyFilter.of(KEY, Operator.GTE, 9L));
            for (PropertyOrder order : Arrays.asList(null, new PropertyOrder(KEY, true))) {
                queries.add(new AdjacencyQuery(
                        Direction.OUT, List.of(PAID), null, window, order, limit, AdjacencyQuery.Output.EDGES, null));
            }
        }
        for (int round = 0; round < 8; round++) {
            if (round == seed - 1) {
                values.addAll(List.of(
                        2, 20, 0.0, -0.0, 30.5, Double.NaN, 4f, "a", "b", Instant.EPOCH.atOffset(ZoneOffset.UTC)));
            }
            for (int count = 0; count < 5; count++) {
                addEdge(random.nextInt(8) == 0 ? KNOWS : PAID, values.get(random.nextInt(values.size())));
            }
            warmUp(readPage(queries.getFirst()));
            readFromCache(readPage(queries.getFirst()));
            for (AdjacencyQuery query : queries) {
                assertThat(read(readPage(query))).as("%s", query).isEqualTo(readFromStorage(readPage(query)));
            }
        }
    }

    @Test
    void findsTheHighestValuesPastTheEndOfAListThatItFillsFromSeveralTypes() {
        startCluster();
        addEdges(PAID, 20);
        addEdge(PAID, 100.0);
        AdjacencyQuery newest = new AdjacencyQuery(
                Direction.OUT,
                List.of(PAID),
                null,
                List.of(),
                new PropertyOrder(KEY, true),
                2,
                AdjacencyQuery.Output.EDGES,
                null);

        warmUp(readPage(newest));

        assertThat(read(readPage(newest))).isEqualTo(readFromStorage(readPage(newest)));
    }

    @Test
    void selectsTheEdgesOfStorageWhileAndAfterTheEdgeOrderChanges() {
        startCluster();
        addEdges(KNOWS, 10);
        AdjacencyQuery query = AdjacencyQuery.of(Direction.OUT, List.of(KNOWS), 2, AdjacencyQuery.Output.EDGES);
        warmUp(readPage(query));
        Object unsorted = readFromCache(readPage(query));

        simulation.await(new SchemaOperator(cluster)
                .applySchema(new SchemaSpec(List.of(), List.of(new EdgeOrder(PAID, KEY), new EdgeOrder(KNOWS, KEY)))));
        for (int count = 0; count < 20; count++) {
            warmUp(readPage(query));
        }

        assertThat(readFromCache(readPage(query))).isNotEqualTo(unsorted).isEqualTo(readFromStorage(readPage(query)));
    }

    /**
     * Until a lane with a later timestamp reaches it, the restored cluster issues timestamps again that the cache has closed. Neither may
     * an old entry serve them, nor may a sync of the old epoch raise a leader's commits above them.
     */
    @Test
    void hidesNoWriteAfterAllDisksAreRestoredFromAnEarlierTime() {
        startCluster();
        warmUp(readValue(vertex));
        List<ClusterNode> nodes = cluster.getNodes(NodeRole.STORAGE);
        List<SimulatedNode.DiskImage> images =
                nodes.stream().map(node -> node.getMachine().captureDisk()).toList();
        long imageTimestamp = reader.view().getLatestTimestamp();
        simulation.runFor(Duration.ofMinutes(2));
        renewLease();
        assertThat(readFromCache(readValue(vertex))).isEqualTo(0L);

        long maxFloor = imageTimestamp + Timestamps.fromMillis(100_000);
        simulation.getNetwork().addInterceptor(message -> getTimestampFloor(message) > maxFloor);
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).getMachine().crash();
            nodes.get(index).getMachine().restoreDisk(images.get(index));
        }
        nodes.forEach(ClusterNode::start);
        simulation.runFor(Duration.ofSeconds(6));
        writer = addLane(cluster.getNode("front2"));
        reader = addLane(cluster.getNode("front1"));
        setValue(vertex, 1L);

        assertThat(read(readValue(vertex))).isEqualTo(1L);
        assertThat(reader.view().getLatestTimestamp()).isLessThan(maxFloor);
    }

    /** The clocks are set back, and the front servers are silent during the recovery, so its epoch is below theirs. */
    @Test
    void cachesAgainAfterRestoredDisksContinueWithALowerEpoch() {
        startCluster();
        List<ClusterNode> nodes = cluster.getNodes(NodeRole.STORAGE);
        List<SimulatedNode.DiskImage> images =
                nodes.stream().map(node -> node.getMachine().captureDisk()).toList();
        simulation.runFor(Duration.ofMinutes(1));
        nodes.forEach(node -> node.getMachine().crash());
        nodes.forEach(ClusterNode::start);
        simulation.runFor(Duration.ofSeconds(6));
        warmUp(readValue(vertex));

        List<SimulatedNode> otherMachines = cluster.getNodes().stream()
                .filter(node -> !nodes.contains(node))
                .map(ClusterNode::getMachine)
                .toList();
        otherMachines.forEach(SimulatedNode::pause);
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).getMachine().crash();
            nodes.get(index).getMachine().restoreDisk(images.get(index));
            nodes.get(index).getMachine().setWallClockError(Duration.ofHours(-1));
        }
        nodes.forEach(ClusterNode::start);
        simulation.runFor(Duration.ofSeconds(6));
        otherMachines.forEach(SimulatedNode::resume);
        simulation.runFor(Duration.ofSeconds(6));
        setValue(vertex, 1L);
        for (int count = 0; count < 5; count++) {
            warmUp(readValue(vertex));
        }

        assertThat(readFromCache(readValue(vertex))).isEqualTo(1L);
    }

    @Test
    void frequentHitsWaitForNoSync() {
        startCluster();
        warmUp(readValue(vertex));
        warmUp(readValue(vertex));
        simulation.getNetwork().addInterceptor(message -> message.getMethod().id() == StreamMethods.SYNC.id());

        assertThat(readFromCache(readValue(vertex))).isEqualTo(0L);
    }

    @Test
    void testsARareValueWithoutTheRowsOfTheVerticesThatLackIt() {
        startCluster();
        List<ElementId> ids = LongStream.range(0, 20).mapToObj(ElementId::of).toList();
        ids.forEach(id ->
                write(transaction -> transaction.addVertex(new VertexRecord(id, "account", Map.of()), false)));
        setValue(ids.get(0), 7L);
        for (int count = 0; count < 10; count++) {
            warmUp(listMatches(List.of(vertex, remote), 7L));
        }
        setValue(ids.get(1), 7L);

        assertThat(read(listMatches(ids, 7L))).isEqualTo(ids.subList(0, 2));
        assertThat(keyReadCount).isEqualTo(2);
    }

    /** The late vote raises the commit above a scan that would start while the write is locked. */
    @Test
    void addsAWriteThatWasLockedBeforeAFilterToIt() {
        startCluster();
        warmUp(readValue(vertex));
        warmUp(readValue(remote));
        List<SimulatedMessage> prepares = new ArrayList<>();
        Cancellable delay = simulation
                .getNetwork()
                .addInterceptor(message -> message.isRequest()
                        && message.getMethod().id() == TransactionMethods.PREPARE.id()
                        && message.getTarget().equals(findLeader(1).getMachine())
                        && prepares.add(message));
        CompletableFuture<Boolean> commit = startWrite(transaction ->
                List.of(vertex, remote).forEach(id -> transaction.setProperty(id, KEY, List.of(PropertyValue.of(7L)))));
        simulation.runFor(Duration.ofMillis(20));
        List<ElementId> absentIds = List.of(ElementId.of(1), ElementId.of(2));
        warmUp(listMatches(absentIds, 7L));
        assertThat(commit).isNotDone();

        delay.cancel();
        prepares.forEach(SimulatedMessage::deliver);
        simulation.await(commit);
        warmUp(listMatches(absentIds, 7L));

        assertThat(read(listMatches(List.of(vertex), 7L))).isEqualTo(List.of(vertex));
    }

    @Test
    void removesADroppedVertexWithoutAFurtherRequest() {
        startCluster();
        setValue(vertex, "x".repeat(500));
        warmUp(readValue(vertex));
        assertThat(getCachedBytes()).isGreaterThan(500);

        write(transaction -> transaction.dropVertex(vertex));
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(getCachedBytes()).isLessThan(50);
    }

    @Test
    void discardsItsEntriesWhileItCannotFollowTheStream() {
        startCluster();
        warmUp(readValue(vertex));

        simulation.getNetwork().isolate(cluster.getNode("front1").getMachine());
        simulation.runFor(Duration.ofSeconds(12));

        assertThat(getCachedBytes()).isZero();
    }

    @Test
    void readsFromStorageWhileSyncsAreLostAndKeepsItsEntries() {
        startCluster();
        warmUp(readValue(vertex));
        Cancellable loss = simulation.getNetwork().addInterceptor(message -> isSync(message) && !message.isRequest());

        setValue(vertex, 1L);
        assertThat(read(readValue(vertex))).isEqualTo(1L);
        long startNanos = simulation.getNanos();
        assertThat(read(readValue(vertex))).isEqualTo(1L);
        assertThat(Duration.ofNanos(simulation.getNanos() - startNanos)).isLessThan(Duration.ofMillis(20));
        loss.cancel();
        simulation.runFor(Duration.ofMillis(600));
        renewLease();

        assertThat(readFromCache(readValue(vertex))).isEqualTo(1L);
    }

    @Test
    void waitsOnlyForThePartitionsThatItReads() {
        startCluster();
        warmUp(readValue(vertex));
        warmUp(readValue(remote));
        String remoteLeader = findLeader(1).toString();
        assertThat(findLeader(0).toString()).isNotEqualTo(remoteLeader);
        simulation
                .getNetwork()
                .addInterceptor(message ->
                        isSync(message) && message.getTarget().getName().equals(remoteLeader));

        long startNanos = simulation.getNanos();
        assertThat(readFromCache(readValue(vertex))).isEqualTo(0L);
        assertThat(Duration.ofNanos(simulation.getNanos() - startNanos)).isLessThan(Duration.ofMillis(20));
    }

    @Test
    void aDeposedLeaderHidesNoWriteOfItsSuccessor() {
        startCluster();
        warmUp(readValue(vertex));
        ClusterNode deposed = findLeader(0);
        cluster.getNode("front1").getMachine().pause();
        deposed.getMachine().pause();
        cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> !node.equals(deposed))
                .forEach(node ->
                        simulation.getNetwork().partition(List.of(node.getMachine()), List.of(deposed.getMachine())));
        simulation.runFor(Duration.ofSeconds(4));
        setValue(vertex, 1L);

        cluster.getNode("front1").getMachine().resume();
        CompletableFuture<Object> value = startRead(readValue(vertex));
        simulation.runFor(Duration.ofMillis(300));
        deposed.getMachine().resume();

        assertThat(simulation.await(value)).isEqualTo(1L);
    }

    /** The new leader has applied the writes before the cache reaches it, so no stream delivers them. */
    @Test
    void keepsItsFiltersAndUnchangedEntriesUnderANewLeader() {
        startCluster();
        List<ElementId> ids = addVerticesAndLoadFilter(7L);
        warmUp(readValue(vertex));
        warmUp(readValue(ids.get(0)));
        double scannedCount = getCount("scanned.vertices");
        double restartCount = getCount("restarts");

        Cancellable loss = simulation.getNetwork().addInterceptor(FrontCacheTest::isSync);
        findLeader(0).getMachine().crash();
        setValue(ids.get(0), 1L);
        setValue(ids.get(1), 7L);
        setValue(ids.get(2), 2L);
        simulation.runFor(Duration.ofMillis(100));
        loss.cancel();
        simulation.runFor(Duration.ofSeconds(2));
        renewLease();

        assertThat(readFromCache(readValue(vertex))).isEqualTo(0L);
        assertThat(read(readValue(ids.get(0)))).isEqualTo(1L);
        assertThat(read(listMatches(ids.subList(1, ids.size()), 7L))).isEqualTo(List.of(ids.get(1)));
        assertThat(keyReadCount).isEqualTo(1);
        assertThat(List.of(getCount("scanned.vertices"), getCount("restarts")))
                .containsExactly(scannedCount, restartCount);
    }

    /** A leader selects a passing value for all readers when it is locked, so it needs the tests from the start of the resumed stream. */
    @Test
    void addsAVertexToAKeptFilterBeforeTheNewLeaderHasAnInterestUpdate() {
        startCluster();
        List<ElementId> ids = addVerticesAndLoadFilter(7L);
        List<Long> streamIds = new ArrayList<>();
        Cancellable loss = simulation.getNetwork().addInterceptor(message -> {
            listCursors(message).stream()
                    .filter(cursor -> cursor.partition() == 0)
                    .forEach(cursor -> streamIds.add(cursor.streamId()));
            return isSync(message)
                    && message.isRequest()
                    && Set.copyOf(streamIds).size() > 1;
        });
        renewLease();

        findLeader(0).getMachine().crash();
        setValue(ids.get(0), 1L);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(Set.copyOf(streamIds)).hasSize(2);
        setValue(ids.get(1), 7L);
        loss.cancel();
        simulation.runFor(Duration.ofSeconds(2));
        renewLease();

        assertThat(read(listMatches(ids, 7L))).isEqualTo(List.of(ids.get(1)));
        assertThat(keyReadCount).isLessThanOrEqualTo(2);
    }

    @Test
    void followsNoStreamBeforeTheUpgradeIsFinalized() {
        List<SimulatedMessage> syncs = new ArrayList<>();
        simulation.getNetwork().addInterceptor(message -> isSync(message) && syncs.add(message));
        startCluster(CacheOptions.Scope.ALL, node -> node.installRelease(new VersionRange(3, 3)));

        warmUp(readValue(vertex));
        warmUp(listMatches(List.of(vertex, remote), 7L));

        assertThat(syncs).isEmpty();
    }

    @Test
    void cachesOnlyTheRowsThatPassAFilterInTheScopeOfFilters() {
        startCluster(CacheOptions.Scope.FILTERS, _ -> {});
        List<ElementId> ids = addVerticesAndLoadFilter(7L);
        assertThat(readFromCache(listMatches(ids, 7L))).isEqualTo(List.of());

        setValue(ids.get(0), 7L);
        assertThat(read(listMatches(ids, 7L))).isEqualTo(List.of(ids.get(0)));
        assertThat(keyReadCount).isEqualTo(1);
        warmUp(listMatches(ids, 7L));
        warmUp(readValue(vertex));
        warmUp(readPage(AdjacencyQuery.of(Direction.OUT, List.of(PAID), 10, AdjacencyQuery.Output.EDGES)));
        assertThat(getCount("fills")).isEqualTo(1);
        assertThat(readFromCache(listMatches(ids, 7L))).isEqualTo(List.of(ids.get(0)));

        setValue(ids.get(0), 8L);
        assertThat(readFromCache(listMatches(ids, 7L))).isEqualTo(List.of());
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 65})
    void selectsFiltersOnlyWithFewPartitionsInTheScopeOfFilters(int partitionCount) {
        startCluster(
                SimulatedLayout.SMALL.withShape(new ClusterShape(3, 1, partitionCount, 3, 1)),
                CacheOptions.Scope.FILTERS,
                _ -> {});

        warmUp(listMatches(List.of(vertex, remote), 7L));

        assertThat(getCount("syncs") > 0).isEqualTo(partitionCount <= 64);
    }

    @Test
    void followsTheStreamsOnlyWhileItHasAFilterInTheScopeOfFilters() {
        startCluster(CacheOptions.Scope.FILTERS, _ -> {});
        warmUp(readValue(vertex));
        assertThat(getCount("syncs")).isZero();
        List<ElementId> ids = addVerticesAndLoadFilter(7L);

        simulation.runFor(Duration.ofMinutes(33));
        double syncCount = getCount("syncs");
        setValue(ids.get(0), 7L);
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(getCount("syncs")).isPositive().isEqualTo(syncCount);
        warmUp(listMatches(ids, 7L));
        assertThat(read(listMatches(ids, 7L))).isEqualTo(List.of(ids.get(0)));
    }

    private void startCluster() {
        startCluster(CacheOptions.Scope.ALL, _ -> {});
    }

    private void startCluster(CacheOptions.Scope scope, Consumer<ClusterNode> prepareNode) {
        startCluster(SimulatedLayout.SMALL, scope, prepareNode);
    }

    private void startCluster(SimulatedLayout layout, CacheOptions.Scope scope, Consumer<ClusterNode> prepareNode) {
        cluster = new SimulatedCluster(
                simulation,
                layout.withFrontCache(new CacheOptions(scope, 1 << 20, 4, 16, 64, Duration.ofMillis(100), 2)));
        cluster.getNodes().forEach(prepareNode);
        cluster.waitUntilReady(TIMEOUT);
        simulation.await(
                new SchemaOperator(cluster).applySchema(new SchemaSpec(List.of(), List.of(new EdgeOrder(PAID, KEY)))));
        reader = cluster.getNode("front1").findFront();
        writer = cluster.getNode("front2").findFront();
        vertex = addVertex(0);
        remote = addVertex(1);
    }

    /** Returns a further lane of {@code node}, which has seen no timestamp before. */
    private FrontProcess addLane(ClusterNode node) {
        return simulation.await(node.findFront().call(front -> {
            ClusterView view = new ClusterView(front.runtime(), front.view().getConfig());
            TransactionManager transactions =
                    new TransactionManager(front.runtime(), view, false, ReadPolicy.LEADER, SearchRefreshPolicy.OFF);
            transactions.setCache(node.findCache().createReader(front.runtime().getLoop(), view));
            return view.getSnapshotTimestamp().thenApply(_ -> new FrontProcess(front.runtime(), view, transactions));
        }));
    }

    private ElementId addVertex(int partition) {
        ElementId id = LongStream.range(0, 1_000)
                .mapToObj(number -> ElementId.of("v" + number))
                .filter(candidate -> cluster.getInitialSlots().getPartition(candidate.getSlot()) == partition)
                .findFirst()
                .orElseThrow();
        write(transaction -> transaction.addVertex(
                new VertexRecord(id, "account", Map.of(KEY, List.of(PropertyValue.of(0L)))), false));
        return id;
    }

    /** Returns new vertices of partition 0, which the replicated filter for {@code value} rejects. */
    private List<ElementId> addVerticesAndLoadFilter(Object value) {
        List<ElementId> ids = LongStream.range(0, 40)
                .mapToObj(ElementId::of)
                .filter(id -> cluster.getInitialSlots().getPartition(id.getSlot()) == 0)
                .toList();
        ids.forEach(id -> write(transaction -> transaction.addVertex(
                new VertexRecord(id, "account", Map.of(KEY, List.of(PropertyValue.of(0L)))), false)));
        for (int count = 0; count < 10; count++) {
            warmUp(listMatches(List.of(vertex, remote), value));
        }
        return ids;
    }

    private void addEdges(String label, int count) {
        write(transaction -> LongStream.range(nextLocalId, nextLocalId + count)
                .forEach(number -> transaction.addEdge(new EdgeRecord(
                        new EdgeKey(vertex, label, remote, ElementId.of(number), false), Map.of(KEY, number)))));
        nextLocalId += count;
    }

    private void addEdge(String label, Object value) {
        EdgeKey key = new EdgeKey(vertex, label, remote, ElementId.of(nextLocalId++), false);
        write(transaction -> transaction.addEdge(new EdgeRecord(key, Map.of(KEY, value))));
    }

    private void setValue(ElementId id, Object value) {
        write(transaction -> transaction.setProperty(id, KEY, List.of(PropertyValue.of(value))));
    }

    /** Also waits until the participants have the decision. */
    private void write(Consumer<GraphTransaction> body) {
        simulation.await(startWrite(body));
        simulation.runFor(Duration.ofMillis(10));
    }

    private CompletableFuture<Boolean> startWrite(Consumer<GraphTransaction> body) {
        return writer.call(front -> front.transactions().runWrite(front.getDeadlineNanos(TIMEOUT), transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(true);
        }));
    }

    private static Function<Snapshot, CompletableFuture<Object>> readValue(ElementId id) {
        return snapshot -> snapshot.readVertices(List.of(id), VertexQuery.WHOLE)
                .thenApply(rows -> rows.getFirst().getValues(KEY).getFirst().value());
    }

    private static Function<Snapshot, CompletableFuture<Object>> listMatches(List<ElementId> ids, Object value) {
        VertexQuery query =
                new VertexQuery(List.of(), List.of(PropertyFilter.of(KEY, Operator.EQ, value)), false, List.of());
        return snapshot -> snapshot.testVertices(ids, query)
                .thenApply(matches ->
                        ids.stream().filter(id -> matches.get(ids.indexOf(id))).toList());
    }

    private Function<Snapshot, CompletableFuture<Object>> readPage(AdjacencyQuery query) {
        return snapshot -> snapshot.readAdjacencyPage(vertex, query, null).thenApply(FrontCacheTest::listContents);
    }

    private static List<Object> listContents(AdjacencyPage page) {
        return Arrays.asList(
                page.count(),
                page.neighbors(),
                List.copyOf(page.edges()),
                page.summary() == null ? null : page.summary().getMax(),
                page.cursor());
    }

    private void warmUp(Function<Snapshot, CompletableFuture<Object>> query) {
        for (int count = 0; count < 6; count++) {
            read(query);
            simulation.runFor(Duration.ofMillis(30));
        }
    }

    /** An idle partition has no lease, so its first sync closes nothing. */
    private void renewLease() {
        for (int count = 0; count < 2; count++) {
            read(readValue(vertex));
            simulation.runFor(Duration.ofMillis(30));
        }
    }

    private Object read(Function<Snapshot, CompletableFuture<Object>> query) {
        return simulation.await(startRead(query));
    }

    private CompletableFuture<Object> startRead(Function<Snapshot, CompletableFuture<Object>> query) {
        return reader.call(front -> front.transactions()
                .runRead(
                        front.getDeadlineNanos(TIMEOUT),
                        transaction -> query.apply(transaction.getSnapshot())
                                .whenComplete((_, _) ->
                                        keyReadCount = transaction.getCounters().getKeyReadCount())));
    }

    private Object readFromCache(Function<Snapshot, CompletableFuture<Object>> query) {
        Object result = read(query);
        assertThat(keyReadCount).as("keys read from storage").isZero();
        return result;
    }

    private Object readFromStorage(Function<Snapshot, CompletableFuture<Object>> query) {
        return simulation.await(reader.call(front -> front.view()
                .getSnapshotTimestamp()
                .thenCompose(timestamp -> query.apply(new Snapshot(
                        front.view(),
                        new ReadBatcher(front.runtime(), front.view(), ReadPolicy.LEADER),
                        timestamp,
                        front.transactions().createContext(front.getDeadlineNanos(TIMEOUT)),
                        new ReadCounters())))));
    }

    private double getCachedBytes() {
        return reader.runtime()
                .getMeterRegistry()
                .get("stratagraph.front.cache.bytes")
                .gauge()
                .value();
    }

    private double getCount(String name) {
        return reader.runtime()
                .getMeterRegistry()
                .get("stratagraph.front.cache." + name)
                .counter()
                .count();
    }

    private ClusterNode findLeader(int partition) {
        return cluster.getNode(reader.view().getRouter().getLeader(partition));
    }

    /** Returns 0 unless {@code message} asks for a timestamp. */
    private static long getTimestampFloor(SimulatedMessage message) {
        return Stream.of(MetadataProtocol.GET_TIMESTAMP, MetadataProtocol.GET_STABLE_TIMESTAMP)
                .filter(method -> message.isRequest() && message.getMethod().id() == method.id())
                .map(method -> message.decodeRequest(method).orElseThrow())
                .map(body -> body instanceof MetadataProtocol.StableRequest stable ? stable.request() : body)
                .mapToLong(request -> ((MetadataProtocol.TimestampRequest) request).floor())
                .sum();
    }

    private static List<StreamMethods.Cursor> listCursors(SimulatedMessage message) {
        return isSync(message) && message.isRequest()
                ? ((StreamMethods.SyncRequest)
                                message.decodeRequest(StreamMethods.SYNC).orElseThrow())
                        .cursors()
                : List.of();
    }

    private static boolean isSync(SimulatedMessage message) {
        return message.getMethod().id() == StreamMethods.SYNC.id();
    }
}
