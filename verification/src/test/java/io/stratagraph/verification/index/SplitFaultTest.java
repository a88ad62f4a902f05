package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static io.stratagraph.verification.index.SplitCluster.OTHER;
import static io.stratagraph.verification.index.SplitCluster.SOURCE;
import static io.stratagraph.verification.index.SplitCluster.VERTEX_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.cluster.Placement;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.SearchRefreshPolicy;
import io.stratagraph.verification.index.IndexCluster.HeldMessages;
import io.stratagraph.verification.index.SplitCluster.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The executions that each rule of a split's handover prevents. */
class SplitFaultTest {
    enum Victim {
        SOURCE_LEADER,
        TARGET_LEADER,
        METADATA_LEADER,
        ALL_STORAGE_NODES
    }

    private SplitCluster splits;
    private IndexCluster cluster;
    private Simulation simulation;
    private Front front;
    private long vertex;

    static Stream<Arguments> listStepsAndVictims() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Victim.values()).map(victim -> Arguments.of(step, victim)));
    }

    @ParameterizedTest
    @MethodSource("listStepsAndVictims")
    void losesNoWriteInAPowerCutDirectlyAfterAStep(Step step, Victim victim) {
        startCluster();
        HeldMessages responses =
                cluster.hold(step.getMethod(), message -> !message.isRequest() && step.matchesCall(message));
        CompletableFuture<?> split = splits.startSplit(SOURCE);
        List<Long> ids = splits.listVertexIds(SOURCE, VERTEX_COUNT);
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        while (responses.messages().isEmpty()) {
            writes.add(front.startSet(ids.get(writes.size()), -1L));
            simulation.runFor(Duration.ofMillis(30));
        }
        List<SimulatedNode> victims = switch (victim) {
            case SOURCE_LEADER -> List.of(cluster.getLeader(SOURCE));
            case TARGET_LEADER -> List.of(cluster.getLeader(2));
            case METADATA_LEADER -> List.of(cluster.getLeader(ClusterMap.METADATA_PARTITION));
            case ALL_STORAGE_NODES -> cluster.storageNodes;
        };
        victims.forEach(SimulatedNode::crash);
        responses.release();
        cluster.runForSeconds(2);
        victims.forEach(cluster::startStorageNode);
        simulation.await(split);
        cluster.runForSeconds(10);

        assertThat(writes).allMatch(CompletableFuture::isDone);
        assertThat(front.find(-1L))
                .containsAll(IntStream.range(0, writes.size())
                        .filter(index -> !writes.get(index).isCompletedExceptionally())
                        .mapToObj(ids::get)
                        .toList());
        front.setAll(VERTEX_COUNT, -2L);
        assertThat(front.find(-2L)).hasSize(VERTEX_COUNT);
        splits.assertConsistent();
    }

    @Test
    void unresolvedTransactionPostponesTheHandoverAndBlocksOtherWritesForUnderASecond() {
        startCluster();
        HeldMessages fences = cluster.hold(TransactionMethods.FENCE, _ -> true);
        CompletableFuture<?> split = startSplitWithUnresolvedEdge();
        long otherVertex = splits.listVertexIds(SOURCE, 2).getLast();

        for (long value = 0; value < 100; value++) {
            long startNanos = simulation.getNanos();
            front.set(otherVertex, value);
            assertThat(Duration.ofNanos(simulation.getNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
            simulation.runFor(Duration.ofMillis(100));
        }
        assertThat(split).isNotDone();
        fences.release();

        assertThat(simulation.await(split)).isEqualTo(List.of(2, 3));
        splits.assertConsistent();
    }

    /** The pin waits for the unresolved edge, while later commits apply. */
    @Test
    void replaysTheCommitsThatPrecedeThePinInTheLog() {
        startCluster();
        HeldMessages fences = cluster.hold(TransactionMethods.FENCE, _ -> true);
        HeldMessages opens = splits.holdStep(Step.OPEN);
        addUnresolvedEdge();
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        List<Long> ids = splits.listVertexIds(SOURCE, 16).subList(1, 16);
        for (long id : ids) {
            front.set(id, -1L);
            simulation.runFor(Duration.ofMillis(100));
        }
        assertThat(opens.messages()).isEmpty();

        fences.release();
        opens.release();

        assertThat(simulation.await(split)).containsExactly(2, 3);
        assertThat(ids).allMatch(id -> splits.readValue(id).equals(-1L));
    }

    /** The other participant has missed the decision, and would take a deleted source for an abort. */
    @Test
    void sourceKeepsAnOutcomeThatAnotherPartitionLacks() {
        startCluster();
        HeldMessages fences = cluster.hold(TransactionMethods.FENCE, _ -> true);
        cluster.hold(
                TransactionMethods.RESOLVE,
                message -> message.decodeRequest().orElseThrow() instanceof TransactionMethods.ResolveRequest request
                        && request.partition() == OTHER);
        cluster.addFront(false)
                .write(transaction ->
                        transaction.addEdge(SplitCluster.createEdge(vertex, splits.findVertexId(OTHER), 1)));
        splits.splitPartition(SOURCE);

        cluster.runForSeconds(90);
        fences.release();
        cluster.runForSeconds(30);

        splits.assertConsistent();
        assertThat(splits.fetchSlots().isDeleted(SOURCE)).isTrue();
    }

    /** The follower's map has the partition as incoming, which is not serving either. */
    @Test
    void leaderWhoseMapPrecedesTheFirstSwitchDoesNotRetireTheSourceOfTheNextSplit() {
        splits = new SplitCluster(new ClusterShape(6, 2, 2, 3, 2), SplitCluster.createSchema());
        bindFields();
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<?> firstSplit = splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        front.run(front.view::getTimestamp);
        int target = 2;
        List<SimulatedNode> leaders = Stream.of(SOURCE, target, ClusterMap.METADATA_PARTITION)
                .map(cluster::getLeader)
                .toList();
        SimulatedNode follower = cluster.storageNodes.stream()
                .filter(node -> front.view.getMap().listReplicas(target).contains(node.getName()))
                .filter(node -> !leaders.contains(node))
                .findFirst()
                .orElseThrow();
        Predicate<SimulatedMessage> isFromFollower =
                message -> message.isRequest() && message.getSource().equals(follower);
        HeldMessages maps = cluster.holdTimestamps(isFromFollower);
        HeldMessages heartbeats = cluster.hold(MetadataProtocol.HEARTBEAT, isFromFollower);
        replay.release();
        simulation.await(firstSplit);
        cluster.runForSeconds(10);
        HeldMessages switches = splits.holdStep(Step.SWITCH);
        CompletableFuture<?> secondSplit = splits.startSplit(target);
        splits.waitForMessage(switches);

        cluster.transferLeadership(target, follower);
        switches.messages().clear();
        switches.release();
        cluster.runForSeconds(70);
        maps.release();
        heartbeats.release();
        cluster.runForSeconds(20);

        assertThat(splits.listVertexIds(SOURCE, VERTEX_COUNT))
                .allSatisfy(id -> assertThat(splits.readValue(id)).isEqualTo(id));
        assertThat(secondSplit).isCompleted();
        splits.assertConsistent();
    }

    @Test
    void frozenWitnessRefusesAConfirmation() {
        startCluster();
        Front refreshing = cluster.addFront(false, LoopConditions.DEFAULT, SearchRefreshPolicy.ALWAYS);
        HeldMessages switches = splits.holdStep(Step.SWITCH);
        splits.startSplit(SOURCE);
        splits.waitForMessage(switches);
        HeldMessages responses = cluster.hold(TransactionMethods.CONFIRM, message -> !message.isRequest());
        VertexQuery query = Front.createQuery(PropertyFilter.of(KEY, Operator.EQ, -1L));
        CompletableFuture<?> write = refreshing.startTransaction(transaction -> Front.search(
                        transaction, reader -> reader.planSearch(query), 1)
                .thenRun(() -> transaction.setProperty(
                        ElementId.of(splits.findVertexId(OTHER)), KEY, Front.toProperties(-2L))));

        splits.waitForMessage(responses);
        assertThat(responses.messages().getFirst().decodeBody().orElseThrow())
                .isInstanceOf(TransactionStatus.Aborted.class);
        responses.release();
        switches.release();
        simulation.await(write);
        assertThat(front.find(-2L)).hasSize(1);
    }

    /** Neither the index nodes nor the source learn of the switch, so only the source's lease can keep a search from missing the write. */
    @Test
    void searchWithAStaleMapFindsAWriteToATarget() {
        SimulatedNode sourceLeader = startClusterWithSeparateSourceLeader();
        Front writer = cluster.addFront(false);
        HeldMessages switches = splits.holdStep(Step.SWITCH);
        splits.startSplit(SOURCE);
        splits.waitForMessage(switches);
        HeldMessages maps = cluster.holdTimestamps(message -> message.isRequest()
                && (cluster.indexNodes.contains(message.getSource())
                        || message.getSource().equals(sourceLeader)));
        switches.release();
        simulation.runFor(Duration.ofMillis(50));
        writer.set(vertex, -1L);

        CompletableFuture<List<Long>> found = writer.startFind(-1L);
        simulation.runFor(Duration.ofMillis(100));
        maps.release();

        assertThat(simulation.await(found)).containsExactly(vertex);
    }

    @Test
    void indexReplicaAppliesTheSourceToItsEndBeforeTheTargets() {
        startCluster();
        cluster.runForSeconds(30);
        cluster.indexNodes.forEach(SimulatedNode::kill);
        front.set(vertex, -1L);
        splits.splitPartition(SOURCE);
        front.set(vertex, -2L);

        cluster.indexNodes.forEach(cluster::startIndexNode);
        cluster.runForSeconds(3);

        splits.assertConsistent();
        assertThat(cluster.indexNodes).allMatch(node -> cluster.getCount(node, "rebuilds") == 0);
    }

    /** A cache of 64 bytes limits a pull to one record. With a backoff after each, the backlog would take over 10 s. */
    @Test
    void indexReplicaDrainsTheBacklogOfARetiredSourceWithoutABackoff() {
        startCluster();
        cluster.runForSeconds(30);
        cluster.indexNodes.forEach(SimulatedNode::kill);
        List<Long> ids = splits.listVertexIds(SOURCE, 200);
        ids.forEach(id -> front.set(id, -1L));
        splits.splitPartition(SOURCE);

        cluster.cacheBytes = 64;
        cluster.indexNodes.forEach(cluster::startIndexNode);
        cluster.runForSeconds(3);

        assertThat(cluster.indexNodes).allSatisfy(node -> {
            assertThat(cluster.getIndexProcess(node).isReady()).isTrue();
            assertThat(cluster.getCount(node, "pulls")).isGreaterThan(ids.size());
            assertThat(cluster.getCount(node, "rebuilds")).isZero();
        });
        assertThat(front.find(-1L)).containsExactlyInAnyOrderElementsOf(ids);
    }

    @Test
    void indexThatIsAddedAfterTheSplitIsNotBuiltFromTheSource() {
        startCluster();
        cluster.runForSeconds(2);
        HeldMessages pulls = cluster.hold(IndexMethods.PULL, SimulatedMessage::isRequest);
        splits.splitPartition(SOURCE);
        front.write(transaction -> transaction.setProperty(ElementId.of(vertex), "note", Front.toProperties(1L)));
        SchemaSpec schema = SplitCluster.createSchema(Front.createIndex("note", IndexType.LONG, false));
        front.run(() -> new SchemaStore(front.view).apply(schema, ApplyOptions.ALLOW_DROP));
        cluster.runForSeconds(5);

        pulls.release();

        assertThat(front.applySchema(schema)).isEmpty();
        splits.assertConsistent();
    }

    @Test
    void indexReplicaThatMissesTheDeletionOfTheSourceRebuilds() {
        startCluster();
        cluster.runForSeconds(30);
        SimulatedNode stopped = cluster.indexNodes.getFirst();
        stopped.kill();
        front.set(vertex, -1L);
        splits.splitPartition(SOURCE);
        cluster.runForSeconds(80);
        assertThat(splits.fetchSlots().isDeleted(SOURCE)).isTrue();

        cluster.startIndexNode(stopped);
        cluster.runForSeconds(3);

        splits.assertConsistent();
    }

    /** Each partition has one replica. The node returns with its disk from before the freeze, on one side of the handover. */
    @ParameterizedTest
    @ValueSource(ints = {SOURCE, 2})
    void lossOfTheHandoverNeedsConsent(int partition) {
        splits = new SplitCluster(new ClusterShape(4, 2, 2, 1, 2), SplitCluster.createSchema());
        bindFields();
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<?> split = splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        front.run(front.view::getTimestamp);
        SimulatedNode node = findReplica(partition);
        SimulatedNode.DiskImage oldDisk = node.captureDisk();
        front.setAll(VERTEX_COUNT, -1L);
        replay.release();
        simulation.await(split);
        cluster.runForSeconds(2);

        node.crash();
        node.restoreDisk(oldDisk);
        cluster.startStorageNode(node);
        cluster.runForSeconds(10);

        List<Integer> lostPartitions = pollRecovery(List.of()).listLostPartitions();
        assertThat(lostPartitions).contains(partition);
        pollRecovery(lostPartitions);
        cluster.runForSeconds(10);
        assertThat(splits.fetchSlots().isDeleted(SOURCE)).isTrue();
        front.setAll(VERTEX_COUNT, -2L);
        assertThat(front.find(-2L)).hasSize(VERTEX_COUNT);
        splits.assertConsistent();
    }

    /** The only commit that the old disk lacks was with the deleted partition. */
    @Test
    void lossOfACommitWithADeletedSourceNeedsConsent() {
        splits = new SplitCluster(new ClusterShape(4, 2, 2, 1, 2), SplitCluster.createSchema());
        bindFields();
        cluster.runForSeconds(1);
        SimulatedNode node = findReplica(SOURCE);
        SimulatedNode.DiskImage oldDisk = node.captureDisk();
        front.write(transaction -> transaction.addEdge(SplitCluster.createEdge(vertex, splits.findVertexId(OTHER), 1)));
        splits.splitPartition(OTHER);
        cluster.runForSeconds(80);
        assertThat(splits.fetchSlots().isDeleted(OTHER)).isTrue();

        node.crash();
        node.restoreDisk(oldDisk);
        cluster.startStorageNode(node);
        cluster.runForSeconds(10);

        assertThat(pollRecovery(List.of()).listLostPartitions()).containsExactly(SOURCE);
        pollRecovery(List.of(SOURCE));
        cluster.runForSeconds(10);
        splits.assertConsistent();
    }

    /** All disks return to before the split, apart from that of one node with a target, which is down during the recovery. */
    @ParameterizedTest
    @EnumSource(names = {"REPLAY", "SWITCH"})
    void replicaOfALostSplitJoinsNoTargetThatReusesItsId(Step step) {
        splits = new SplitCluster(new ClusterShape(8, 2, 2, 3, 2), SplitCluster.createSchema());
        bindFields();
        cluster.runForSeconds(2);
        Map<SimulatedNode, SimulatedNode.DiskImage> oldDisks = new LinkedHashMap<>();
        cluster.storageNodes.forEach(node -> oldDisks.put(node, node.captureDisk()));
        front.setAll(VERTEX_COUNT, -1L);
        HeldMessages held = splits.holdStep(step);
        front.run(() -> ClusterOperations.splitPartition(
                front.view, new SplitMethods.SplitRequest(SOURCE, List.of()), () -> {}));
        splits.waitForMessage(held);
        assertThat(splits.fetchSlots().listPartitions(SlotTable.State.INCOMING)).containsExactly(2, 3);
        front.run(front.view::getTimestamp);
        SimulatedNode survivor = cluster.storageNodes.stream()
                .filter(node -> front.view.getMap().findPlacements(node.getName()).stream()
                                .mapToInt(Placement::id)
                                .min()
                                .orElse(0)
                        >= 2)
                .findFirst()
                .orElseThrow();
        oldDisks.remove(survivor);

        cluster.storageNodes.forEach(SimulatedNode::crash);
        held.release();
        oldDisks.forEach((node, disk) -> {
            node.restoreDisk(disk);
            cluster.startStorageNode(node);
        });
        cluster.runForSeconds(20);
        // The index replicas have seen the lost writes. The first poll meets the connections from before the power
        // loss.
        for (int pollCount = 0; pollCount < 2; pollCount++) {
            front.run(() -> front.view
                    .createMajorityRecovery()
                    .poll(new MajorityRecovery.Request(List.of(), List.of(0, 1), 0)));
        }
        cluster.runForSeconds(5);
        assertThat(splits.fetchSlots().getNextPartitionId()).isEqualTo(2);
        cluster.startStorageNode(survivor);
        front.setAll(VERTEX_COUNT, -2L);
        cluster.runForSeconds(1);
        splits.splitPartition(SOURCE);

        assertThat(splits.messages).anyMatch(message -> message.contains("into [2, 3]"));
        assertThat(front.find(-2L)).hasSize(VERTEX_COUNT);
        splits.assertConsistent();
    }

    /** The source's disks are so slow that its first {@code Begin} is not applied when the map has the next split. */
    @Test
    void splitFollowsOneThatWasCancelledBeforeItBegan() {
        SchemaSpec schema = SplitCluster.createSchema();
        splits = new SplitCluster(
                new ClusterShape(8, 2, 2, 3, 2), new SchemaSpec(schema.indexes(), List.of(), List.of(), 3600));
        bindFields();
        cluster.runForSeconds(2);
        SimulatedNode leader = cluster.getLeader(SOURCE);
        List<SimulatedNode> followers = cluster.storageNodes.stream()
                .filter(node -> front.view.getMap().listReplicas(SOURCE).contains(node.getName()))
                .filter(node -> !node.equals(leader))
                .toList();
        HeldMessages opens = splits.holdStep(Step.OPEN);
        followers.forEach(node -> node.setSyncLatency(Duration.ofSeconds(4), Duration.ofSeconds(4)));
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        simulation.runFor(Duration.ofMillis(1200));
        front.run(() -> front.view.callMetadataLeader(
                SplitMethods.END_TRANSFER, new SplitMethods.TransferEnd(SOURCE, 2, "a test")));
        followers.forEach(node -> node.setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(1)));
        cluster.runForSeconds(2);
        assertThat(opens.messages()).isEmpty();
        opens.release();

        cluster.runForSeconds(30);

        assertThat(split).isCompletedWithValue(List.of(4, 5));
        splits.assertConsistent();
    }

    private SimulatedNode findReplica(int partition) {
        String name = front.view.getMap().listReplicas(partition).getFirst();
        return cluster.storageNodes.stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private MajorityRecovery.Progress pollRecovery(List<Integer> acceptedPartitions) {
        return front.run(() -> front.view
                .createMajorityRecovery()
                .poll(new MajorityRecovery.Request(List.of(), acceptedPartitions, 0)));
    }

    private CompletableFuture<List<Integer>> startSplitWithUnresolvedEdge() {
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        addUnresolvedEdge();
        replay.release();
        return split;
    }

    private void addUnresolvedEdge() {
        cluster.hold(TransactionMethods.RESOLVE, _ -> true);
        cluster.addFront(false)
                .write(transaction ->
                        transaction.addEdge(SplitCluster.createEdge(vertex, splits.findVertexId(OTHER), 1)));
    }

    private void startCluster() {
        splits = new SplitCluster(SplitCluster.createSchema());
        bindFields();
    }

    /** Returns the leader of the source, and makes {@link #vertex} one whose target has another leader. */
    private SimulatedNode startClusterWithSeparateSourceLeader() {
        startCluster();
        vertex = splits.listVertexIds(SOURCE, VERTEX_COUNT).stream()
                .filter(id -> ElementId.of(id).getSlot() >= 49_152)
                .findFirst()
                .orElseThrow();
        return cluster.getLeader(SOURCE);
    }

    private void bindFields() {
        cluster = splits.cluster;
        simulation = splits.simulation;
        front = splits.front;
        vertex = splits.findVertexId(SOURCE);
    }
}
