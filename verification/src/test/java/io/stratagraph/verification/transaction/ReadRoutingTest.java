package io.stratagraph.verification.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.cluster.NodeRole;
import io.stratagraph.protocol.cluster.PartitionRouter;
import io.stratagraph.protocol.cluster.RoutingMethods;
import io.stratagraph.protocol.expiry.ExpiryMethods;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.Cancellable;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.verification.simulator.cluster.ClusterNode;
import io.stratagraph.verification.simulator.cluster.FrontProcess;
import io.stratagraph.verification.simulator.cluster.SimulatedCluster;
import io.stratagraph.verification.simulator.cluster.SimulatedLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a front server's reads and commits do when nodes or links fail partly, in virtual time. */
class ReadRoutingTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String KEY = "value";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, SimulatedLayout.SMALL);
    private final SimulatedNode frontNode = cluster.getNode("front1").getMachine();
    private final List<SimulatedMessage> readRequests = new ArrayList<>();
    private final FrontProcess front;
    private final List<ElementId> ids;

    ReadRoutingTest() {
        cluster.waitUntilReady(TIMEOUT);
        simulation.runFor(Duration.ofSeconds(3));
        front = cluster.getReadyFronts().getFirst();
        ids = List.of(findIds(0, 1).getFirst(), findIds(1, 1).getFirst());
        ids.forEach(id -> addVertex(id, 0L));
        simulation.await(startRead(createContext(TIMEOUT), ids));
        simulation.getNetwork().addInterceptor(message -> {
            if (isReadRequest(message)) {
                readRequests.add(message);
            }
            return false;
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage1", "storage2", "storage3"})
    void readsAndCommitsWithoutALinkToOneStorageNode(String nodeName) {
        simulation
                .getNetwork()
                .partition(List.of(frontNode), List.of(cluster.getNode(nodeName).getMachine()));

        for (long value = 1; value <= 20; value++) {
            long startNanos = simulation.getNanos();
            setValues(value);
            assertThat(readValues(ids)).containsExactly(value, value);
            if (value > 2) {
                assertThat(getTimeSince(startNanos)).isLessThan(Duration.ofMillis(100));
            }
            simulation.runFor(Duration.ofMillis(300));
        }
    }

    /** The leader allows for the stalls of its followers, so it would keep leading for over 6 s, and respond to probes. */
    @ParameterizedTest
    @CsvSource({"0, 1, true", "1, 1, true", "1, 2, true", "0, 1, false", "1, 2, false"})
    void cutOffLeaderStepsDownSoonAlthoughItsFollowersHaveStalledTwice(
            int partition, int stalledFollowerCount, boolean isWrite) {
        ClusterNode leader = cluster.getNode(front.view().getRouter().getLeader(partition));
        List<SimulatedNode> followers = cluster.getNodes(NodeRole.STORAGE).stream()
                .filter(node -> !node.equals(leader))
                .map(ClusterNode::getMachine)
                .toList();
        for (int count = 0; count < 2 * stalledFollowerCount; count++) {
            SimulatedNode follower = followers.get(count % stalledFollowerCount);
            follower.pause();
            simulation.runFor(Duration.ofSeconds(2));
            follower.resume();
            simulation.runFor(Duration.ofSeconds(1));
        }
        setValues(1);
        RaftGroup group = leader.findStorage().listGroups().stream()
                .filter(candidate -> candidate.getGroupId() == partition)
                .findFirst()
                .orElseThrow();
        assertThat(group.isLeader()).isTrue();
        List<ElementId> vertexIds = List.of(ids.get(partition));

        simulation.getNetwork().partition(List.of(leader.getMachine()), followers);
        long startNanos = simulation.getNanos();
        while (getTimeSince(startNanos).compareTo(Duration.ofSeconds(4)) < 0) {
            long requestNanos = simulation.getNanos();
            if (isWrite) {
                commitWrites(
                        transaction -> transaction.setProperty(ids.get(partition), KEY, List.of(PropertyValue.of(1L))));
            } else {
                assertThat(readValues(vertexIds)).containsExactly(1L);
            }
            assertThat(getTimeSince(requestNanos)).isLessThan(Duration.ofMillis(1500));
            simulation.runFor(Duration.ofMillis(20));
        }

        assertThat(group.isLeader()).isFalse();
    }

    /** After two stalls, the followers wait up to 6 s longer for their leader. One of the nodes also leads the metadata partition. */
    @ParameterizedTest
    @CsvSource({"storage1, 3", "storage2, 3", "storage3, 3", "storage1, 20", "storage2, 20", "storage3, 20"})
    void waitsForALeaderThatStallsRepeatedly(String nodeName, int lastStallSeconds) {
        SimulatedNode node = cluster.getNode(nodeName).getMachine();
        for (int stallMillis : new int[] {300, 300, 1_000, 1_000}) {
            node.pause();
            simulation.runFor(Duration.ofMillis(stallMillis));
            node.resume();
            simulation.runFor(Duration.ofMillis(300));
        }
        node.pause();
        simulation.schedule(Duration.ofSeconds(lastStallSeconds).toNanos(), node::resume);

        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int count = 0; count < 100; count++) {
            reads.add(startRead(createContext(TIMEOUT), ids));
            simulation.runFor(Duration.ofMillis(30));
        }
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    }

    @Test
    void keepsTheReadsOfABusyLaneWaitingDuringAnElection() {
        List<CompletableFuture<?>> reads = readWhileLeaderIsPaused(20, 800);

        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(reads.stream()
                        .filter(CompletableFuture::isCompletedExceptionally)
                        .map(read -> read.exceptionNow().getMessage())
                        .distinct())
                .isEmpty();
    }

    @Test
    void refusesReadsDuringAnElectionBeyondTheLimitOfTheMemoryPool() {
        long waitingReadLimit = front.runtime().getMemoryPool().getLimitBytes() / (8 << 10);

        List<CompletableFuture<?>> reads = readWhileLeaderIsPaused((int) (waitingReadLimit / 200), 400);

        assertThat(reads)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .isNotEmpty()
                .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageContaining("Partition=1 is unavailable"));
    }

    @Test
    void endsAnOutageAlthoughItsOnlyCallIsLost() {
        Cancellable outage = simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().equals(frontNode) && getPartition(message) == 1);
        CompletableFuture<?> lostRead = startRead(createContext(TIMEOUT), ids);
        simulation.runFor(Duration.ofMillis(500));
        outage.cancel();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(lostRead).isNotDone();
        assertThat(readValues(ids)).containsExactly(0L, 0L);
    }

    @Test
    void refusesReadsOfAnUnavailablePartitionAtOnceAndServesTheOthers() {
        Cancellable outage = simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().equals(frontNode) && getPartition(message) == 1);
        long startNanos = simulation.getNanos();
        assertThatThrownBy(() -> readValues(ids)).hasMessageContainingAll("RETRYABLE", "Partition=1 is unavailable");
        assertThat(getTimeSince(startNanos)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));

        List<CompletableFuture<List<VertexRecord>>> reads = Stream.generate(
                        () -> startRead(createContext(TIMEOUT), ids))
                .limit(1000)
                .toList();
        simulation.runFor(Duration.ofMillis(50));

        assertThat(reads.stream().filter(read -> !read.isCompletedExceptionally()))
                .hasSizeBetween(1, 20);
        assertThat(front.view().getRouter().listUnavailablePartitions()).containsExactly(1);
        assertThat(readValues(ids.subList(0, 1))).containsExactly(0L);
        outage.cancel();
        simulation.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone));
        assertThat(readValues(ids)).containsExactly(0L, 0L);
        assertThat(front.view().getRouter().listUnavailablePartitions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void refusesBlindWritesToAnUnavailablePartitionAtOnce(int participantCount) {
        simulation
                .getNetwork()
                .addInterceptor(message -> message.getSource().equals(frontNode) && getPartition(message) == 1);
        List<List<ElementId>> newIds =
                List.of(findIds(1, 1001), findIds(0, 1001)).subList(0, participantCount);
        List<CompletableFuture<?>> writes = new ArrayList<>();

        for (int index : IntStream.rangeClosed(1, 1000).toArray()) {
            writes.add(startWrites(transaction -> newIds.forEach(partitionIds ->
                    transaction.addVertex(new VertexRecord(partitionIds.get(index), "account", Map.of()), true))));
            simulation.runFor(Duration.ofMillis(10));
        }

        assertThat(writes.subList(500, 1000))
                .filteredOn(CompletableFuture::isDone)
                .hasSizeGreaterThan(450)
                .allSatisfy(write -> assertThat(write.exceptionNow())
                        .hasMessageContainingAll("RETRYABLE", "Partition=1 is unavailable"));
    }

    @Test
    void sendsASlowReadOnceAndReportsItsTimeoutTruthfully() {
        simulation.getNetwork().addInterceptor(this::isReadRequest);

        assertThatThrownBy(() -> simulation.await(startRead(createContext(Duration.ofSeconds(3)), ids.subList(0, 1))))
                .hasMessageContaining("reached its timeout during a read of partition=0");

        assertThat(readRequests).hasSize(1);
    }

    @Test
    void resendsAReadWhoseReplicaLeavesTheClusterMapAndStopsResponding() {
        String nodeName = front.view().getRouter().getLeader(1);
        SimulatedNode node = cluster.getNode(nodeName).getMachine();
        simulation
                .getNetwork()
                .addInterceptor(
                        message -> isReadRequest(message) && message.getTarget().equals(node));
        CompletableFuture<List<VertexRecord>> read = startRead(createContext(TIMEOUT), ids.subList(1, 2));
        cluster.addNode(NodeRole.STORAGE);
        cluster.waitUntilReady(TIMEOUT);
        simulation.await(front.call(_ -> front.view().decommissionNode(nodeName)));
        while (front.view().getMap().partitions().get(1).replicas().contains(nodeName) && !read.isDone()) {
            simulation.await(front.call(_ -> front.view().getTimestamp()));
        }
        assertThat(read).isNotDone();

        simulation.getNetwork().partition(List.of(frontNode), List.of(node));
        // An earlier exit would close the connection, which also causes a resend.
        node.expectFailure("was decommissioned");
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(read).isDone();
        assertThat(read.resultNow()).hasSize(1).doesNotContainNull();
    }

    @Test
    void earlyDeadlineAndCancellationEndOnlyTheirOwnReadsOfABatch() {
        Cancellable hold = simulation.getNetwork().addInterceptor(this::isReadRequest);
        RequestContext cancelled = createContext(TIMEOUT);
        List<CompletableFuture<List<VertexRecord>>> reads = new ArrayList<>();
        front.runtime()
                .getLoop()
                .execute(() -> Stream.of(createContext(Duration.ofMillis(100)), cancelled, createContext(TIMEOUT))
                        .forEach(context -> reads.add(readVertices(context, ids.subList(0, 1)))));
        simulation.runUntil(() -> !readRequests.isEmpty());

        cancelled.cancel(StratagraphException.retryable("cancelled"));
        simulation.runFor(Duration.ofMillis(200));

        assertThat(reads.get(0).exceptionNow()).hasMessageContaining("timeout");
        assertThat(reads.get(1).exceptionNow()).hasMessageContaining("cancelled");
        hold.cancel();
        readRequests.getFirst().deliver();
        assertThat(simulation.await(reads.get(2))).hasSize(1).doesNotContainNull();
        assertThat(readRequests).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsALeaderlessPartitionOnlyWhileCallsWaitForOne(boolean isKilled) {
        PartitionRouter router = front.view().getRouter();
        SimulatedNode leader = cluster.getNode(router.getLeader(1)).getMachine();
        // The loss of the metadata leader would delay the read's timestamp instead.
        CompletableFuture<GraphTransaction> begun =
                front.transactions().begin(GraphTransaction.Mode.READ_ONLY, createContext(TIMEOUT));
        GraphTransaction transaction = simulation.await(begun);
        assertThat(router.hasLeaderlessPartition()).isFalse();

        if (isKilled) {
            leader.crash();
        } else {
            leader.pause();
        }
        transaction.getReader().readVertices(ids, VertexQuery.WHOLE);
        simulation.runUntil(router::hasLeaderlessPartition, Duration.ofMillis(250));
        readFor(Duration.ofSeconds(5));

        assertThat(router.hasLeaderlessPartition()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"60, 3", "420, 5"})
    void readsLeaveASlowReplicaAndReturn(int delayMillis, int detectionSeconds) {
        SimulatedNode slowNode =
                cluster.getNode(front.view().getRouter().getLeader(1)).getMachine();
        Cancellable delay = simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed =
                    message.getSource().equals(slowNode) && message.getTarget().equals(frontNode);
            if (isDelayed) {
                simulation.schedule(Duration.ofMillis(delayMillis).toNanos(), message::deliver);
            }
            return isDelayed;
        });

        readFor(Duration.ofSeconds(detectionSeconds));
        assertThat(readFor(Duration.ofSeconds(10))).isNotEmpty().doesNotContain(slowNode);
        delay.cancel();
        readFor(Duration.ofSeconds(3));

        assertThat(readFor(Duration.ofSeconds(1))).containsOnly(slowNode);
    }

    @Test
    void readStaysAtAReplicaWhoseResponseIsInTransit() {
        SimulatedNode leader =
                cluster.getNode(front.view().getRouter().getLeader(1)).getMachine();
        frontNode.receiveSlowly(leader, Duration.ofSeconds(1));

        assertThat(readFor(Duration.ofMillis(900))).containsOnly(leader);
    }

    @Test
    void reportsTheWaitForFullWindowsAsQueueDelay() {
        Cancellable hold = simulation.getNetwork().addInterceptor(this::isReadRequest);
        List<ElementId> frontier =
                LongStream.range(0, 400).mapToObj(ElementId::of).toList();
        List<CompletableFuture<List<VertexRecord>>> reads = Stream.generate(
                        () -> startRead(createContext(TIMEOUT), frontier))
                .limit(100)
                .toList();

        simulation.runFor(Duration.ofMillis(200));

        assertThat(readRequests).hasSizeLessThan(100);
        assertThat(Duration.ofNanos(front.transactions().getReadLoad().getQueueDelayNanos()))
                .isGreaterThan(Duration.ofMillis(150));
        hold.cancel();
        List.copyOf(readRequests).forEach(SimulatedMessage::deliver);
        reads.forEach(read -> assertThat(simulation.await(read)).hasSameSizeAs(frontier));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(front.transactions().getReadLoad().getQueueDelayNanos()).isZero();
    }

    @Test
    void shedsOnlySheddableReadsOfACongestedPartition() {
        congestStorageNodes();
        List<ElementId> frontier = findIds(1, 200);
        List<CompletableFuture<List<VertexRecord>>> sheddableReads = new ArrayList<>();
        List<CompletableFuture<List<VertexRecord>>> otherReads = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            RequestContext context = createContext(TIMEOUT);
            context.setSheddable(index % 4 != 0);
            (context.isSheddable() ? sheddableReads : otherReads).add(startRead(context, frontier));
        }

        otherReads.forEach(read -> assertThat(simulation.await(read)).hasSameSizeAs(frontier));
        assertThatThrownBy(() -> simulation.await(sheddableReads.getLast())).hasMessageContaining("is overloaded");
    }

    @Test
    void boundsTheWaitOfEveryReadInASustainedOverload() {
        congestStorageNodes();
        List<ElementId> frontier = findIds(1, 200);
        List<CompletableFuture<List<VertexRecord>>> otherReads = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            RequestContext context = createContext(TIMEOUT);
            context.setSheddable(index % 2 == 0);
            CompletableFuture<List<VertexRecord>> read = startRead(context, frontier);
            if (!context.isSheddable()) {
                otherReads.add(read);
            }
            simulation.runFor(Duration.ofMillis(5));
        }
        simulation.runFor(Duration.ofMillis(700));

        assertThat(otherReads).allMatch(CompletableFuture::isDone).anyMatch(read -> !read.isCompletedExceptionally());
        assertThat(otherReads)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .isNotEmpty()
                .allSatisfy(read -> assertThat(read.exceptionNow()).hasMessageContaining("is overloaded"));
    }

    @Test
    void cancelledFrontierSendsNoFurtherRequest() {
        RequestContext context = createContext(TIMEOUT);
        CompletableFuture<?> read = startRead(context, findIds(0, 20_000));
        simulation.runUntil(() -> readRequests.size() == 3);

        context.cancel(StratagraphException.retryable("cancelled"));
        simulation.runFor(Duration.ofMillis(100));

        assertThat(read.exceptionNow()).hasMessageContaining("cancelled");
        assertThat(readRequests).hasSize(3);
    }

    @Test
    void readsLargeVerticesInResponsesOfBoundedSize() {
        String value = "x".repeat(100_000);
        List<ElementId> largeIds = findIds(0, 13).subList(1, 13);
        largeIds.forEach(id -> addVertex(id, value));
        List<Integer> responseSizes = new ArrayList<>();
        simulation.getNetwork().addInterceptor(message -> {
            if (message.decodeBody().orElse(null) instanceof ReadBatchResponse response) {
                responseSizes.add(response.results().length);
            }
            return false;
        });

        assertThat(readValues(largeIds)).hasSameSizeAs(largeIds).containsOnly(value);

        assertThat(Collections.max(responseSizes)).isLessThan(2 * ReadResult.KeyResults.FULL_BYTES);
    }

    @Test
    void postponesTheFirstPagesOfAFrontierWithManyBytes() {
        ElementId source = ids.getFirst();
        EdgeRecord edge = new EdgeRecord(
                new EdgeKey(source, "paid", ids.getLast(), ElementId.of(1), false), Map.of(KEY, "x".repeat(100_000)));
        commitWrites(transaction -> transaction.addEdge(edge));
        AdjacencyQuery query = AdjacencyQuery.of(Direction.OUT, List.of(), 1, AdjacencyQuery.Output.EDGES);

        List<Page<EdgeRecord>> pages = simulation.await(front.call(_ -> front.transactions()
                .runRead(
                        createContext(TIMEOUT),
                        transaction -> transaction.getReader().readEdges(Collections.nCopies(200, source), query))));

        assertThat(pages)
                .hasSize(200)
                .filteredOn(page -> !page.items().isEmpty())
                .hasSizeBetween(1, 100);
        assertThat(pages.getLast().items()).isEmpty();
        List<EdgeRecord> lastEdges =
                simulation.await(front.call(_ -> pages.getLast().collectItems(2)));
        assertThat(lastEdges).containsExactly(edge);
    }

    @Test
    void largeFrontierIsBackgroundWork() {
        List<ElementId> frontier = findIds(0, (int) (2 * RequestContext.SHORT_READ_WORK_UNITS));

        List<VertexRecord> records = simulation.await(startRead(createContext(TIMEOUT), frontier));

        assertThat(records)
                .hasSameSizeAs(frontier)
                .filteredOn(Objects::nonNull)
                .extracting(VertexRecord::id)
                .containsExactly(ids.getFirst());
        assertThat(readRequests)
                .hasSizeGreaterThan(10)
                .allMatch(message -> message.getMethod().workClass() == WorkClass.BACKGROUND);
    }

    /** Each read then waits about 40 ms on its storage node, behind tasks that queue themselves again. */
    private void congestStorageNodes() {
        for (ClusterNode node : cluster.getNodes(NodeRole.STORAGE)) {
            node.getMachine().setLoopConditions(LoopConditions.DEFAULT.withMaxTaskTime(Duration.ofNanos(400_000)));
            for (NodeRuntime runtime : node.getRuntime().getLoopRuntimes()) {
                for (int count = 0; count < 200; count++) {
                    runtime.getLoop().runInSlices(WorkClass.SHORT_READ, _ -> false);
                }
            }
        }
    }

    /** Reads partition 1 repeatedly, and returns the target of each request. */
    private List<SimulatedNode> readFor(Duration duration) {
        readRequests.clear();
        for (long startNanos = simulation.getNanos(); getTimeSince(startNanos).compareTo(duration) < 0; ) {
            assertThat(readValues(ids.subList(1, 2))).containsExactly(0L);
            simulation.runFor(Duration.ofMillis(20));
        }
        return readRequests.stream().map(SimulatedMessage::getTarget).toList();
    }

    private boolean isReadRequest(SimulatedMessage message) {
        return message.getSource().equals(frontNode) && message.getMethod().id() == StorageMethods.READ_BATCH.id();
    }

    private static int getPartition(SimulatedMessage message) {
        return switch (message.decodeRequest().orElse(null)) {
            case ReadBatch batch -> batch.partition();
            case TransactionMethods.PrepareRequest prepare -> prepare.partition();
            case RoutingMethods.ForwardRequest forwarded -> forwarded.partition();
            case ExpiryMethods.LeaseRequest lease -> lease.partition();
            case Integer probedPartition -> probedPartition;
            case null, default -> RpcMethod.NO_PARTITION;
        };
    }

    private Duration getTimeSince(long startNanos) {
        return Duration.ofNanos(simulation.getNanos() - startNanos);
    }

    private List<ElementId> findIds(int partition, int count) {
        return LongStream.iterate(1, id -> id + 1)
                .mapToObj(ElementId::of)
                .filter(id -> front.view().getMap().getPartitionOfSlot(id.getSlot()) == partition)
                .limit(count)
                .toList();
    }

    /** Returns the reads of partition 1 that began in the {@code durationMillis} after the pause, once they have ended. */
    private List<CompletableFuture<?>> readWhileLeaderIsPaused(int readsPerMillisecond, int durationMillis) {
        cluster.getNode(front.view().getRouter().getLeader(1)).getMachine().pause();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int millis = 0; millis < durationMillis; millis++) {
            for (int count = 0; count < readsPerMillisecond; count++) {
                reads.add(startRead(createContext(TIMEOUT), ids.subList(1, 2)));
            }
            simulation.runFor(Duration.ofMillis(1));
        }
        simulation.runFor(Duration.ofSeconds(3));
        return reads;
    }

    private RequestContext createContext(Duration timeout) {
        return front.transactions().createContext(front.getDeadlineNanos(timeout));
    }

    private CompletableFuture<List<VertexRecord>> readVertices(RequestContext context, List<ElementId> vertexIds) {
        return front.transactions()
                .runRead(context, transaction -> transaction.getReader().readVertices(vertexIds, VertexQuery.WHOLE));
    }

    private CompletableFuture<List<VertexRecord>> startRead(RequestContext context, List<ElementId> vertexIds) {
        return front.call(_ -> readVertices(context, vertexIds));
    }

    private List<Object> readValues(List<ElementId> vertexIds) {
        return simulation.await(startRead(createContext(TIMEOUT), vertexIds)).stream()
                .map(record -> record.getValues(KEY).getFirst().value())
                .toList();
    }

    private void addVertex(ElementId id, Object value) {
        commitWrites(transaction -> transaction.addVertex(
                new VertexRecord(id, "account", Map.of(KEY, List.of(PropertyValue.of(value)))), false));
    }

    private void setValues(long value) {
        commitWrites(
                transaction -> ids.forEach(id -> transaction.setProperty(id, KEY, List.of(PropertyValue.of(value)))));
    }

    private void commitWrites(Consumer<GraphTransaction> writes) {
        simulation.await(startWrites(writes));
    }

    private CompletableFuture<?> startWrites(Consumer<GraphTransaction> writes) {
        return front.call(_ -> front.transactions().runWrite(createContext(TIMEOUT), transaction -> {
            writes.accept(transaction);
            return CompletableFuture.completedFuture(true);
        }));
    }
}
