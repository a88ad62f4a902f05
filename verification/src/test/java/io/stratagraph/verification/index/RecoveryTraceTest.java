package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static io.stratagraph.verification.index.Front.LABEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.front.admin.schema.IndexActivator;
import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexScope;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.BuildProgress;
import io.stratagraph.protocol.audit.GraphAuditMethods;
import io.stratagraph.protocol.backup.PinnedSnapshot;
import io.stratagraph.protocol.cluster.ClusterMap;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.cluster.Decommission;
import io.stratagraph.protocol.cluster.MajorityRecovery;
import io.stratagraph.protocol.cluster.Outage;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

/**
 * The traces that each rule of a recovery prevents. Every partition has one replica, so one old disk is a lost majority:
 * {@code storage1} holds the metadata partition and partition 0, and {@code storage2} holds partition 1.
 */
class RecoveryTraceTest {
    private static final String EMAIL = "email";
    private static final SchemaSpec.Index EMAIL_INDEX = Front.createIndex(EMAIL, IndexType.STRING, true);

    private final IndexCluster cluster = new IndexCluster(1, new ClusterShape(2, 2, 2, 1, 2));
    private final Simulation simulation = cluster.simulation;
    private final SimulatedNode storage1 = cluster.storageNodes.get(0);
    private final SimulatedNode storage2 = cluster.storageNodes.get(1);
    private final Front front = cluster.addFront(false);
    private long nextNumber;

    @BeforeEach
    void applySchema() {
        assertThat(front.applySchema(Front.STRING_INDEX, EMAIL_INDEX)).isEmpty();
    }

    @Test
    void releasesClaimOfLostVertex() {
        String email = allocateEmail(0);
        loseWrites(storage2, () -> addVertex(1, EMAIL, email));

        ElementId owner = addVertex(0, EMAIL, email);

        assertThat(findByEmail(email)).containsExactly(owner.getLong());
        assertNoDifference();
    }

    @Test
    void restoresLostClaimOfSurvivingVertex() {
        String email = allocateEmail(1);
        loseWrites(storage2, () -> addVertex(0, EMAIL, email));

        assertThatThrownBy(() -> addVertex(0, EMAIL, email)).hasMessageContaining("CONSTRAINT_VIOLATION");
        assertNoDifference();
    }

    @Test
    void removesValueFromFormerOwnerWhoseReleaseWasLost() {
        String email = allocateEmail(0);
        ElementId formerOwner = addVertex(1, EMAIL, email);
        ElementId owner = addVertex(0, KEY, "a");
        loseWrites(
                storage2,
                () -> front.write(transaction -> {
                    transaction.setProperty(formerOwner, EMAIL, List.of());
                    transaction.setProperty(owner, EMAIL, Front.toProperties(email));
                }));

        assertThat(findByEmail(email)).containsExactly(owner.getLong());
        assertThat(readVertex(front, formerOwner).getValues(EMAIL)).isEmpty();
        assertNoDifference();
    }

    @Test
    void edgesFollowTheirIntactHalf() {
        ElementId intact = addVertex(0, KEY, "a");
        ElementId damaged = addVertex(1, KEY, "b");
        EdgeRecord removed = createEdge(damaged, intact);
        EdgeRecord changed = createEdge(damaged, intact);
        EdgeRecord added = createEdge(damaged, intact);
        EdgeRecord addedBackwards = createEdge(intact, damaged);
        front.write(transaction -> List.of(removed, changed).forEach(transaction::addEdge));
        loseWrites(storage2, () -> {
            ElementId lost = addVertex(1, KEY, "c");
            front.write(transaction -> {
                transaction.removeEdge(removed);
                transaction.updateEdge(changed, Map.of("amount", 2L));
                List.of(added, addedBackwards, createEdge(lost, intact), createEdge(intact, lost))
                        .forEach(transaction::addEdge);
            });
        });

        List<EdgeRecord> expected = List.of(added, new EdgeRecord(changed.key(), Map.of("amount", 2L)));
        assertThat(readEdges(damaged, Direction.OUT)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(readEdges(intact, Direction.IN)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(readEdges(intact, Direction.OUT)).containsExactly(addedBackwards);
        assertThat(readEdges(damaged, Direction.IN)).containsExactly(addedBackwards);
        assertNoDifference();
    }

    @Test
    void indexRebuildsEvenIfNewLogHasPassedItsPosition() {
        loseWrites(storage2, () -> {
            ElementId lost = addVertex(1, KEY, "lost");
            cluster.runForSeconds(30);
            assertThat(front.find("lost")).containsExactly(lost.getLong());
            cluster.indexNodes.forEach(SimulatedNode::kill);
        });
        List<Long> expected = List.of(
                addVertex(1, KEY, "new").getLong(), addVertex(1, KEY, "new").getLong());

        cluster.indexNodes.forEach(cluster::startIndexNode);
        cluster.waitUntilReady();

        assertThat(front.find("new")).containsExactlyInAnyOrderElementsOf(expected);
        front.assertAllReplicasExact();
    }

    @Test
    void powerFailureWithoutLossScansNothing() {
        ElementId vertex = addVertex(1, KEY, "a");
        addVertex(0, EMAIL, allocateEmail(1));
        IndexCluster.HeldMessages auditReads = cluster.hold(GraphAuditMethods.READ, _ -> true);
        IndexCluster.HeldMessages postingScans = cluster.hold(IndexMethods.SCAN_POSTINGS, _ -> true);

        cluster.storageNodes.forEach(SimulatedNode::crash);
        cluster.storageNodes.forEach(cluster::startStorageNode);
        cluster.waitUntilReady();

        assertThat(front.find("a")).containsExactly(vertex.getLong());
        assertThat(auditReads.messages()).isEmpty();
        assertThat(postingScans.messages()).isEmpty();
    }

    @Test
    void powerFailureRightAfterAUniqueIndexIsReadyStartsNoRepair() {
        addVertex(1, "phone", "1");
        SchemaSpec spec = new SchemaSpec(
                List.of(Front.STRING_INDEX, EMAIL_INDEX, Front.createIndex("phone", IndexType.STRING, true)),
                List.of());
        IndexCluster.HeldMessages auditReads = cluster.hold(GraphAuditMethods.READ, _ -> true);
        front.run(() -> new SchemaStore(front.view).apply(spec, ApplyOptions.ALLOW_DROP));
        BuildProgress progress = front.advanceBuild(new byte[0]);
        while (!progress.message().startsWith("Ready")) {
            progress = front.advanceBuild(progress.continuation());
        }

        cluster.storageNodes.forEach(SimulatedNode::crash);
        cluster.storageNodes.forEach(cluster::startStorageNode);
        cluster.runForSeconds(5);

        assertThat(auditReads.messages()).isEmpty();
        assertThatThrownBy(() -> addVertex(0, "phone", "1")).hasMessageContaining("CONSTRAINT_VIOLATION");
    }

    @Test
    void indexThatIsAddedWhileAPartitionIsDownDiscardsNoOtherIndex() {
        ElementId vertex = addVertex(1, KEY, "a");
        SchemaSpec spec = new SchemaSpec(
                List.of(Front.STRING_INDEX, EMAIL_INDEX, Front.createIndex("phone", IndexType.STRING, false)),
                List.of());
        storage2.crash();
        front.run(() -> new SchemaStore(front.view).apply(spec, ApplyOptions.ALLOW_DROP));
        cluster.runForSeconds(3);
        cluster.hold(IndexMethods.SCAN_POSTINGS, _ -> true);

        cluster.startStorageNode(storage2);
        cluster.runForSeconds(5);

        assertThat(front.find("a")).containsExactly(vertex.getLong());
    }

    @Test
    void secondPowerFailureOfASuspendedPartitionRestartsTheRecoveryAtOnce() {
        ElementId source = addVertex(0, KEY, "a");
        EdgeRecord edge = createEdge(source, addVertex(1, KEY, "b"));
        Front stoppedFront = cluster.addFront(false);
        cluster.hold(TransactionMethods.PREPARE, message -> message.getTarget().equals(storage2));
        IndexCluster.HeldMessages fences = cluster.hold(TransactionMethods.FENCE, _ -> true);
        stoppedFront.startWrite(transaction -> transaction.addEdge(edge));
        simulation.runFor(Duration.ofMillis(100));
        stoppedFront.node.kill();
        storage2.crash();
        cluster.startStorageNode(storage2);
        cluster.runForSeconds(4);
        assertThat(fences.messages()).isNotEmpty();

        storage2.crash();
        fences.interception().cancel();
        cluster.startStorageNode(storage2);
        cluster.runForSeconds(5);

        assertThat(front.view.getMap().recovery().isServing()).isTrue();
        assertThat(readEdges(source, Direction.OUT)).isEmpty();
    }

    @Test
    void refusesRequestsUntilInterruptedRepairHasFinished() {
        String email = allocateEmail(1);
        IndexCluster.HeldMessages auditReads = cluster.hold(GraphAuditMethods.READ, _ -> true);
        loseWrites(storage2, () -> addVertex(0, EMAIL, email));
        assertThatThrownBy(() -> addVertex(0, EMAIL, email))
                .hasMessageContaining("RETRYABLE: A partition has lost writes");

        auditReads.interception().cancel();
        cluster.storageNodes.forEach(SimulatedNode::crash);
        cluster.storageNodes.forEach(cluster::startStorageNode);
        cluster.waitUntilReady();

        assertThatThrownBy(() -> addVertex(0, EMAIL, email)).hasMessageContaining("CONSTRAINT_VIOLATION");
    }

    @Test
    void delayedPrepareDoesNotCommitAfterOtherVoteWasLost() {
        EdgeRecord edge = createEdge(addVertex(0, KEY, "a"), addVertex(1, KEY, "b"));
        Front pausedFront = cluster.addFront(false);
        IndexCluster.HeldMessages prepares = cluster.hold(
                TransactionMethods.PREPARE, message -> message.getTarget().equals(storage1));
        loseWrites(storage2, () -> {
            pausedFront.startWrite(transaction -> transaction.addEdge(edge));
            simulation.runFor(Duration.ofMillis(100));
            pausedFront.node.pause();
        });
        assertThat(prepares.messages()).isNotEmpty();

        prepares.release();
        pausedFront.node.resume();
        cluster.runForSeconds(5);

        assertNoDifference();
    }

    @Test
    void snapshotFromBeforeLossCannotAttachEdgeToLostVertex() {
        ElementId intact = addVertex(0, KEY, "a");
        CompletableFuture<Void> recovered = new CompletableFuture<>();
        List<CompletableFuture<?>> writes = new ArrayList<>();
        loseWrites(storage2, () -> {
            ElementId lost = addVertex(1, KEY, "b");
            writes.add(front.startTransaction(transaction -> transaction
                    .getReader()
                    .readVertices(List.of(intact, lost), VertexQuery.WHOLE)
                    .thenCompose(_ -> recovered)
                    .thenRun(() -> transaction.addEdge(createEdge(intact, lost)))));
        });

        front.getLoop().execute(() -> recovered.complete(null));

        assertThatThrownBy(() -> simulation.await(writes.getFirst())).hasMessageContaining("No vertex has id");
        assertNoDifference();
    }

    @Test
    void metadataRegainsTimestampsAndSchemaFromDataPartitions() {
        List<ElementId> vertices = new ArrayList<>();
        loseWrites(storage1, () -> {
            front.applySchema(Front.STRING_INDEX, EMAIL_INDEX, Front.createIndex("phone", IndexType.STRING, true));
            storage1.adjustClock(Duration.ofHours(1), 1);
            cluster.runForSeconds(2);
            // A write that reads nothing extends no lease.
            vertices.add(addVertex(1, KEY, "new"));
            storage1.pause();
            storage2.crash();
            cluster.startStorageNode(storage2);
            front.node.kill();
            cluster.indexNodes.forEach(SimulatedNode::kill);
        });

        Front newFront = cluster.addFront(false);
        // Partition 0 has lost the commit that ended the build.
        MajorityRecovery.Progress progress = newFront.run(() ->
                newFront.view.createMajorityRecovery().poll(new MajorityRecovery.Request(List.of(), List.of(0), 0)));
        assertThat(progress.listLostPartitions()).containsExactly(0);
        cluster.runForSeconds(4);

        assertThat(readVertex(newFront, vertices.getFirst()).getValues(KEY)).isEqualTo(Front.toProperties("new"));
        assertThat(newFront.view
                        .getMap()
                        .schema()
                        .findIndex(IndexScope.ofVertexProperty(LABEL, "phone"))
                        .isReadyAt(newFront.view.getLatestTimestamp()))
                .isTrue();
    }

    @Test
    void readAtLostTimestampDoesNotHideLaterCommits() {
        ElementId vertex = addVertex(1, KEY, "old");
        Front cutOffFront = cluster.addFront(false);
        CompletableFuture<Void> recovered = new CompletableFuture<>();
        CompletableFuture<Throwable> readError = new CompletableFuture<>();
        loseWrites(storage1, () -> {
            List<SimulatedNode> others = Stream.concat(Stream.of(storage2, front.node), cluster.indexNodes.stream())
                    .toList();
            simulation.getNetwork().partition(List.of(storage1), others);
            storage1.adjustClock(Duration.ofHours(1), 1);
            cutOffFront.startTransaction(transaction -> recovered
                    .thenCompose(_ -> transaction.getReader().readVertices(List.of(vertex), VertexQuery.WHOLE))
                    .whenComplete((_, error) -> readError.complete(error)));
            simulation.runUntil(() -> cutOffFront.view.getLatestTimestamp() > Timestamps.fromMillis(3_600_000));
            storage1.pause();
            simulation.getNetwork().heal();
            simulation.getNetwork().partition(List.of(storage1), List.of(cutOffFront.node));
        });

        cutOffFront.getLoop().execute(() -> recovered.complete(null));
        simulation.runFor(Duration.ofMillis(100));
        front.set(vertex.getLong(), "new");

        assertThat(simulation.await(readError)).hasMessageContaining("serves no snapshot from before");
        assertThat(readVertex(front, vertex).getValues(KEY)).isEqualTo(Front.toProperties("new"));
    }

    @Test
    void keepsReplicaWhoseMoveMetadataHasLost() {
        ElementId vertex = addVertex(1, KEY, "a");
        loseWrites(storage1, () -> {
            cluster.startStorageNode(simulation.addNode("storage3"));
            storage2.expectFailure("was decommissioned");
            simulation.runFor(Duration.ofMillis(100));
            while (front.run(() -> front.view.decommissionNode("storage2")).state() != Decommission.State.REMOVED) {
                cluster.runForSeconds(1);
            }
            storage2.kill();
        });

        assertThat(readVertex(front, vertex).getValues(KEY)).isEqualTo(Front.toProperties("a"));
        assertThat(front.view.getMap().getPlacement(1).replicas()).doesNotContain("storage2");
    }

    @Test
    void lostCommitWaitsForConsentAndReturnsWithTheCurrentDisk() {
        String email = allocateEmail(0);
        List<SimulatedNode.DiskImage> currentDisks = new ArrayList<>();
        restoreOldDisk(storage2, () -> {
            addVertex(1, EMAIL, email);
            cluster.runForSeconds(1);
            currentDisks.add(storage2.captureDisk());
        });

        assertThatThrownBy(() -> addVertex(0, KEY, "a")).hasMessageContaining("RETRYABLE");
        assertThat(pollRecovery(List.of(0)).listLostPartitions()).containsExactly(1);
        cluster.runForSeconds(4);
        assertThat(front.run(() -> front.view.createMajorityRecovery().findOutages())
                        .outages())
                .singleElement()
                .extracting(Outage::describeWithAdvice)
                .asString()
                .contains("partitions=[1]", "old disks", "--accept-data-loss");

        storage2.crash();
        storage2.restoreDisk(currentDisks.getFirst());
        cluster.startStorageNode(storage2);
        cluster.waitUntilReady();
        assertThat(findByEmail(email)).hasSize(1);
    }

    /** The write involves only partition 1, so no other partition has a digest of it. */
    @Test
    void lostCommitThatAnIndexReplicaHasAppliedWaitsForConsent() {
        restoreOldDisk(storage2, () -> {
            addVertex(1, KEY, "lost");
            assertThat(front.find("lost")).hasSize(1);
        });

        assertThat(pollRecovery(List.of()).listLostPartitions()).containsExactly(1);

        pollRecovery(List.of(1));
        cluster.runForSeconds(4);
        storage2.crash();
        cluster.startStorageNode(storage2);
        cluster.runForSeconds(4);
        assertThat(front.find("lost")).isEmpty();
    }

    @Test
    void lostUnindexedCommitWaitsForConsentAfterThePeriodicCommit() {
        restoreOldDisk(storage2, () -> {
            addVertex(1, "unindexed", "lost");
            cluster.runForSeconds(31);
        });

        assertThat(pollRecovery(List.of()).listLostPartitions()).containsExactly(1);
    }

    /** A known limit: no other partition and no index replica has a trace of the write yet. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void lostRecentUnindexedCommitOfOnePartitionWaitsForConsent() {
        restoreOldDisk(storage2, () -> addVertex(1, "unindexed", "lost"));

        assertThat(pollRecovery(List.of()).listLostPartitions()).containsExactly(1);
    }

    @Test
    @ExpectedToFail("No remaining disk has the lost share, and the other partition keeps no earlier values")
    void keepsATransactionWholeAfterAnAcceptedLoss() {
        List<ElementId> accounts = List.of(addVertex(0, "balance", "old"), addVertex(1, "balance", "old"));

        loseWrites(storage2, () -> setBalances(accounts, "new"));

        assertThat(readVertex(front, accounts.getFirst()).getValues("balance"))
                .isEqualTo(readVertex(front, accounts.getLast()).getValues("balance"));
    }

    /** The large values fill several pages of the scan. */
    @Test
    @StdIo
    void logsExactlyTheTransactionsThatAreAppliedInPart(StdErr log) {
        enableFeed();
        ElementId damaged = addVertex(1, "balance", "old");
        List<ElementId> intact =
                Stream.generate(() -> addVertex(0, "balance", "old")).limit(5).toList();
        String largeValue = "secret".repeat(100_000);
        setBalances(List.of(intact.get(0), damaged), largeValue);

        loseWrites(storage2, () -> {
            setBalances(List.of(intact.get(1), damaged), largeValue);
            setBalances(List.of(intact.get(2), intact.get(3)), largeValue);
            setBalances(List.of(damaged), "lost");
            setBalances(List.of(intact.get(4), damaged), largeValue);
        });

        assertThat(log.capturedString()).doesNotContain("secret");
        assertThat(log.capturedLines())
                .filteredOn(line -> line.contains("is applied in only 1 of its 2 partitions"))
                .extracting(line -> line.substring(line.indexOf("[UPDATE")).strip())
                .containsExactly(
                        "[UPDATE vertex=%s keys=[balance]]".formatted(intact.get(1)),
                        "[UPDATE vertex=%s keys=[balance]]".formatted(intact.get(4)));
    }

    @Test
    @ExpectedToFail("The values have different claims, and a repair compares only the holders of one claim")
    void keepsOneOwnerOfNumbersThatAreEqualAfterRounding() {
        assertThat(front.applySchema(Front.createIndex("price", IndexType.DOUBLE, true)))
                .isEmpty();
        ElementId formerOwner = addVertex(1, KEY, "a");
        ElementId owner = addVertex(0, KEY, "b");
        BigDecimal price = new BigDecimal("19.99");
        front.write(transaction -> transaction.setProperty(formerOwner, "price", Front.toProperties(19.99f)));

        loseWrites(storage2, () -> {
            front.write(transaction -> transaction.setProperty(formerOwner, "price", List.of()));
            front.write(transaction -> transaction.setProperty(owner, "price", Front.toProperties(price)));
        });

        assertThat(Stream.of(formerOwner, owner).flatMap(id -> readVertex(front, id).getValues("price").stream()))
                .hasSize(1);
    }

    @Test
    @ExpectedToFail("No disk differs from that of a power cut at the time of the copies")
    void returnOfAllDisksToOneMomentWaitsForConsent() {
        cluster.runForSeconds(1);
        Map<SimulatedNode, SimulatedNode.DiskImage> copies =
                Map.of(storage1, storage1.captureDisk(), storage2, storage2.captureDisk());
        addVertex(0, "unindexed", "lost");
        addVertex(1, "unindexed", "lost");
        cluster.runForSeconds(31);

        cluster.storageNodes.forEach(SimulatedNode::crash);
        cluster.storageNodes.forEach(node -> {
            node.restoreDisk(copies.get(node));
            cluster.startStorageNode(node);
        });
        cluster.runForSeconds(8);

        assertThat(pollRecovery(List.of()).listLostPartitions()).isNotEmpty();
    }

    @Test
    void dropsOnlyTheIndexThatARestoredValueDoesNotFit() {
        SchemaSpec.Index ageIndex = Front.createIndex("age", IndexType.LONG, false);
        SchemaSpec.Index cityIndex = Front.createIndex("city", IndexType.STRING, false);
        ElementId vertex = addVertex(1, "age", "thirty");
        loseWrites(storage2, () -> {
            front.write(transaction -> transaction.setProperty(vertex, "age", Front.toProperties(30L)));
            assertThat(front.applySchema(Front.STRING_INDEX, EMAIL_INDEX, ageIndex, cityIndex))
                    .isEmpty();
        });
        front.run(front.view::getSnapshotTimestamp);

        assertThat(front.view.getMap().schema().indexes())
                .flatExtracting(IndexDefinition::properties)
                .containsExactlyInAnyOrder(KEY, EMAIL, "city");
        assertThat(front.applySchema(Front.STRING_INDEX, EMAIL_INDEX, ageIndex, cityIndex))
                .singleElement()
                .asString()
                .contains("does not fit", vertex.toString());
    }

    @Test
    void finishesTheBuildsThatARecoveryLeavesOpen() {
        front.startUpgrader();
        cluster.runForSeconds(2);
        addVertex(1, "phone", "123");
        SchemaSpec spec = new SchemaSpec(
                List.of(
                        Front.STRING_INDEX,
                        EMAIL_INDEX,
                        Front.createIndex("city", IndexType.STRING, false),
                        Front.createIndex("phone", IndexType.STRING, true)),
                List.of());
        front.run(() -> new SchemaStore(front.view).apply(spec, ApplyOptions.ALLOW_DROP));

        storage1.crash();
        cluster.startStorageNode(storage1);
        cluster.runForSeconds(4);
        front.publishSnapshot();
        cluster.runForSeconds(6);

        assertThat(front.view.getMap().schema().indexes()).hasSize(4).noneMatch(IndexDefinition::isBuilding);
    }

    @Test
    void restoresClaimsOfAUniqueIndexThatThePartitionHasLost() {
        IndexCluster smallCluster = new IndexCluster(1, new ClusterShape(2, 2, 1, 1, 2));
        Front client = smallCluster.addFront(false);
        LongConsumer addOwner = id -> client.write(transaction -> transaction.addVertex(
                new VertexRecord(ElementId.of(id), LABEL, Map.of(EMAIL, Front.toProperties("a"))), false));
        addOwner.accept(1);
        smallCluster.runForSeconds(1);
        SimulatedNode node = smallCluster.storageNodes.getFirst();
        SimulatedNode.DiskImage oldDisk = node.captureDisk();
        assertThat(client.applySchema(EMAIL_INDEX)).isEmpty();
        smallCluster.runForSeconds(2);

        node.crash();
        node.restoreDisk(oldDisk);
        smallCluster.startStorageNode(node);
        smallCluster.runForSeconds(4);

        assertThatThrownBy(() -> addOwner.accept(2)).hasMessageContaining("CONSTRAINT_VIOLATION");
    }

    @Test
    void interruptedRepairStillFollowsTheIntactPartition() {
        ElementId intact = addVertex(0, KEY, "a");
        ElementId damaged = addVertex(1, KEY, "b");
        List<EdgeRecord> edges =
                Stream.generate(() -> createEdge(intact, damaged)).limit(1000).toList();
        front.write(transaction -> edges.forEach(transaction::addEdge));
        List<IndexCluster.HeldMessages> laterRepairs = new ArrayList<>();
        loseWrites(storage2, () -> {
            front.write(transaction -> edges.forEach(transaction::removeEdge));
            AtomicInteger prepareCount = new AtomicInteger();
            laterRepairs.add(cluster.hold(TransactionMethods.PREPARE, _ -> prepareCount.incrementAndGet() > 2));
        });
        assertThat(laterRepairs.getFirst().messages()).isNotEmpty();

        storage1.kill();
        laterRepairs.getFirst().interception().cancel();
        cluster.startStorageNode(storage1);
        cluster.waitUntilReady();

        assertThat(readEdges(intact, Direction.OUT)).isEmpty();
        assertNoDifference();
    }

    @Test
    void repairsMoreLargeVerticesThanOneTransactionMayChange() {
        List<String> emails = Stream.generate(() -> allocateEmail(0)).limit(80).toList();
        List<ElementId> formerOwners =
                emails.stream().map(email -> addVertex(1, EMAIL, email)).toList();
        formerOwners.forEach(id -> front.write(
                transaction -> transaction.setProperty(id, "document", Front.toProperties("x".repeat(500_000)))));
        List<ElementId> owners = new ArrayList<>();
        storage2.setLoopConditions(new LoopConditions(Duration.ofNanos(2_000), Duration.ZERO, 1024, 64 << 20));
        loseWrites(storage2, () -> {
            formerOwners.forEach(id -> front.write(transaction -> transaction.setProperty(id, EMAIL, List.of())));
            emails.forEach(email -> owners.add(addVertex(0, EMAIL, email)));
        });

        assertThat(findByEmail(emails.getLast()))
                .containsExactly(owners.getLast().getLong());
        assertNoDifference();
    }

    @Test
    void statusNamesTheErrorOfARecoveryThatKeepsFailing() {
        cluster.replaceHandler(storage1, GraphAuditMethods.READ, (_, _) -> {
            throw StratagraphException.invalidRequest("unreadable page");
        });
        loseWrites(storage2, () -> addVertex(1, EMAIL, allocateEmail(0)));

        assertThat(front.run(() -> ClusterOperations.getStatus(front.view)).attention())
                .anyMatch(line -> line.contains("unreadable page"));
    }

    @Test
    void pinsManyPartitionsOfOneLoopBesideAbandonedSnapshots() {
        IndexCluster wideCluster = new IndexCluster(1, new ClusterShape(1, 2, 40, 1, 2));
        Front client = wideCluster.addFront(false);
        for (int count = 0; count < 8; count++) {
            client.run(() -> client.view
                    .getSnapshotTimestamp()
                    .thenCompose(timestamp -> PinnedSnapshot.pinAllReplicas(client.runtime, client.view, timestamp)));
        }

        assertThat(client.verifyGraph().countDifferences()).isZero();
    }

    @Test
    void buildClaimsAgainWhatAnOldDiskHasLost() {
        IndexCluster smallCluster = new IndexCluster(1, new ClusterShape(2, 2, 1, 1, 2));
        Front client = smallCluster.addFront(false);
        client.addVertices(1500, id -> "value" + id);
        SchemaSpec spec = new SchemaSpec(List.of(Front.createIndex(KEY, IndexType.STRING, true)), List.of());
        client.run(() -> new SchemaStore(client.view).apply(spec, ApplyOptions.ALLOW_DROP));
        smallCluster.runForSeconds(5);
        SimulatedNode node = smallCluster.storageNodes.getFirst();
        SimulatedNode.DiskImage oldDisk = node.captureDisk();
        IndexActivator activator = new IndexActivator(client.runtime, client.view, client.transactions);
        BuildProgress progress = client.run(() -> activator.advance(new byte[0]));
        assertThat(progress.continuation()).isNotEmpty();

        node.crash();
        node.restoreDisk(oldDisk);
        smallCluster.startStorageNode(node);
        smallCluster.runForSeconds(4);
        while (!progress.done()) {
            byte[] continuation = progress.continuation();
            progress = client.run(() -> activator.advance(continuation));
        }

        assertThat(client.find("value0")).containsExactly(0L);
    }

    @Test
    void oldDiskAbortsNoAcknowledgedWriteBeforeTheConsent() {
        ElementId intact = addVertex(0, KEY, "a");
        EdgeRecord edge = createEdge(intact, addVertex(1, KEY, "b"));
        List<SimulatedNode.DiskImage> currentDisks = new ArrayList<>();
        restoreOldDisk(storage2, () -> {
            addVertex(1, EMAIL, allocateEmail(0));
            cluster.runForSeconds(1);
            cluster.hold(
                    TransactionMethods.RESOLVE, message -> message.getSource().equals(front.node));
            front.write(transaction -> transaction.addEdge(edge));
            currentDisks.add(storage2.captureDisk());
        });
        cluster.runForSeconds(90);
        assertThat(pollRecovery(List.of()).listLostPartitions()).containsExactly(1);

        storage2.crash();
        storage2.restoreDisk(currentDisks.getFirst());
        cluster.startStorageNode(storage2);
        cluster.runForSeconds(10);

        assertThat(readEdges(intact, Direction.OUT)).containsExactly(edge);
        assertNoDifference();
    }

    /** Like {@link #restoreOldDisk}, and accepts the loss if the cluster finds one. */
    private void loseWrites(SimulatedNode node, Runnable writes) {
        restoreOldDisk(node, writes);
        if (front.node.isRunning()
                && !pollRecovery(List.of(0, 1)).listLostPartitions().isEmpty()) {
            cluster.runForSeconds(4);
        }
    }

    private MajorityRecovery.Progress pollRecovery(List<Integer> acceptedPartitions) {
        return front.run(() -> front.view
                .createMajorityRecovery()
                .poll(new MajorityRecovery.Request(List.of(), acceptedPartitions, 0)));
    }

    /** Runs {@code writes}, restarts {@code node} with its disk from before them, and allows time for the recovery. */
    private void restoreOldDisk(SimulatedNode node, Runnable writes) {
        cluster.runForSeconds(1);
        SimulatedNode.DiskImage image = node.captureDisk();
        writes.run();
        simulation.runFor(Duration.ofMillis(100));
        node.crash();
        node.restoreDisk(image);
        cluster.startStorageNode(node);
        cluster.runForSeconds(4);
    }

    private void enableFeed() {
        assertThat(front.applySchema(new SchemaSpec(List.of(Front.STRING_INDEX, EMAIL_INDEX), List.of())
                        .withFeed(new FeedConfig(3600))))
                .isEmpty();
        cluster.runForSeconds(2);
    }

    private void setBalances(List<ElementId> accounts, String value) {
        front.write(transaction ->
                accounts.forEach(id -> transaction.setProperty(id, "balance", Front.toProperties(value))));
    }

    private ElementId addVertex(int partition, String key, String value) {
        ElementId id = Stream.generate(() -> ElementId.of(nextNumber++))
                .filter(candidate -> front.view.getMap().getPartitionOfSlot(candidate.getSlot()) == partition)
                .findFirst()
                .orElseThrow();
        front.write(transaction ->
                transaction.addVertex(new VertexRecord(id, LABEL, Map.of(key, Front.toProperties(value))), false));
        return id;
    }

    /** Returns an unused value whose claim is in {@code partition}. */
    private String allocateEmail(int partition) {
        ClusterMap map = front.view.getMap();
        IndexDefinition index = map.schema().findIndex(IndexScope.ofVertexProperty(LABEL, EMAIL));
        return Stream.generate(() -> "user" + nextNumber++)
                .filter(email -> map.getPartitionOfSlot(index.deriveClaimKeys(Front.toProperties(email))
                                .getFirst()
                                .getSlot())
                        == partition)
                .findFirst()
                .orElseThrow();
    }

    private EdgeRecord createEdge(ElementId source, ElementId target) {
        return new EdgeRecord(
                new EdgeKey(source, "paid", target, ElementId.of(nextNumber++), true), Map.of("amount", 1L));
    }

    private List<Long> findByEmail(String email) {
        return Front.getIds(front.search(
                reader -> reader.planSearch(Front.createQuery(PropertyFilter.of(EMAIL, Operator.EQ, email))), 10));
    }

    private static VertexRecord readVertex(Front reader, ElementId id) {
        return reader.read(transaction -> transaction.getReader().readVertices(List.of(id), VertexQuery.WHOLE))
                .getFirst();
    }

    private List<EdgeRecord> readEdges(ElementId vertex, Direction half) {
        AdjacencyQuery query = AdjacencyQuery.of(half, List.of(), 100, AdjacencyQuery.Output.EDGES);
        return front.read(transaction -> transaction
                .getReader()
                .readEdges(List.of(vertex), query)
                .thenCompose(pages -> pages.getFirst().collectItems(query.limit())));
    }

    private void assertNoDifference() {
        assertThat(front.verifyGraph().countDifferences()).isZero();
    }
}
