package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.Front.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.front.admin.schema.SchemaStore;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Timestamps;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.ApplyOptions;
import io.stratagraph.protocol.admin.BuildProgress;
import io.stratagraph.protocol.admin.VerificationReport;
import io.stratagraph.protocol.cluster.ClusterStatus;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.index.IndexMethods;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.transaction.GraphTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaChangeTest {
    private static final int VERTEX_COUNT = 3000;
    private static final SchemaSpec.Index UNIQUE_INDEX = Front.createIndex(KEY, IndexType.STRING, true);

    private final IndexCluster cluster = new IndexCluster(4, 4, 2);
    private final Front front = cluster.addFront(false);
    private final Map<Long, String> writtenValues = new HashMap<>();
    private boolean writersStopped;
    private int writeCount;

    @BeforeEach
    void createVertices() {
        front.addVertices(VERTEX_COUNT, id -> "value" + id);
    }

    @Test
    void buildsUniqueIndexUnderWrites() {
        for (int writer = 0; writer < 4; writer++) {
            writeUntilStopped(cluster.addFront(false), writer, 4);
        }

        assertThat(front.applySchema(UNIQUE_INDEX)).isEmpty();

        writersStopped = true;
        cluster.runForSeconds(1);
        assertThat(writtenValues).hasSizeGreaterThan(10);
        front.assertAllReplicasExact();
        for (long id = 0; id < VERTEX_COUNT; id++) {
            assertThat(front.find(writtenValues.getOrDefault(id, "value" + id))).containsExactly(id);
        }
        assertThatThrownBy(() -> front.set(0, "value" + (VERTEX_COUNT - 1)))
                .hasMessageStartingWith("CONSTRAINT_VIOLATION");
        front.set(VERTEX_COUNT - 1, "value0");
    }

    @Test
    void indexesWriteThatWasPreparedBeforeIndexExisted() {
        cluster.hold(TransactionMethods.RESOLVE, message -> message.getSource().equals(front.node));
        front.setAll(20, "pending");

        assertThat(cluster.addFront(false).applySchema(Front.STRING_INDEX)).isEmpty();

        assertThat(front.find("pending")).hasSize(20);
    }

    @Test
    void uniqueIndexOverDuplicatesFailsAndNamesThem() {
        front.set(1, "value10");
        front.set(2, "value999");
        SchemaSpec.Index other = Front.createIndex("other", IndexType.LONG, true);

        assertThat(front.applySchema(UNIQUE_INDEX, other))
                .singleElement()
                .asString()
                .startsWith("CONSTRAINT_VIOLATION")
                .contains("'value10' on vertices 1 and 10", "'value999' on vertices 2 and 999");

        assertThat(listIndexes()).containsExactly(other);
        front.set(1, "value1");
        front.set(2, "value2");
        assertThat(front.applySchema(UNIQUE_INDEX)).isEmpty();
    }

    @Test
    void indexServesUntilItsReplacementIsReadyAndSurvivesItsFailure() {
        front.applySchema(Front.STRING_INDEX);
        front.set(1, "value10");
        front.run(() -> new SchemaStore(front.view)
                .apply(new SchemaSpec(List.of(UNIQUE_INDEX), List.of()), ApplyOptions.ALLOW_DROP));
        front.set(2, "changed");
        assertThat(listIndexes()).containsExactly(Front.STRING_INDEX, UNIQUE_INDEX);
        assertThat(front.find("changed")).containsExactly(2L);

        assertThat(front.applySchema(UNIQUE_INDEX)).hasSize(1);
        assertThat(listIndexes()).containsExactly(Front.STRING_INDEX);
        front.assertAllReplicasExact();

        front.set(1, "value1");
        assertThat(front.applySchema(UNIQUE_INDEX)).isEmpty();
        assertThat(listIndexes()).containsExactly(UNIQUE_INDEX);
    }

    @Test
    void valuesStayUniqueWhileAnIndexOnAllLabelsReplacesOneWithALabel() {
        front.applySchema(UNIQUE_INDEX);
        SchemaSpec.Index onAllLabels = new SchemaSpec.Index("", KEY, IndexType.STRING, true);
        front.run(() -> new SchemaStore(front.view)
                .apply(new SchemaSpec(List.of(onAllLabels), List.of()), ApplyOptions.ALLOW_DROP));

        BuildProgress progress = BuildProgress.of(false, "");
        while (!progress.done()) {
            progress = front.advanceBuild(progress.continuation());
            assertThatThrownBy(() -> front.set(0, "value999")).hasMessageStartingWith("CONSTRAINT_VIOLATION");
        }

        assertThat(listIndexes()).containsExactly(onAllLabels);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void valuesStayUniqueWhenAnInterruptedChangeIsReverted(boolean isWidening) {
        front.applySchema(UNIQUE_INDEX);
        startChange(isWidening ? List.of(new SchemaSpec.Index("", KEY, IndexType.STRING, true)) : List.of());
        startChange(List.of(UNIQUE_INDEX));

        BuildProgress progress = BuildProgress.of(false, "");
        while (!progress.done()) {
            progress = front.advanceBuild(progress.continuation());
            assertThatThrownBy(() -> front.set(0, "value999")).hasMessageStartingWith("CONSTRAINT_VIOLATION");
            assertThat(front.find("value999")).containsExactly(999L);
        }

        assertThat(listIndexes()).containsExactly(UNIQUE_INDEX);
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
    }

    @Test
    void backupHasAUniqueIndexWhoseReplacementIsBuilding() {
        front.applySchema(UNIQUE_INDEX);
        startChange(List.of(new SchemaSpec.Index("", KEY, IndexType.STRING, true)));

        assertThat(front.beginBackup().schema().indexes()).containsExactly(UNIQUE_INDEX);
    }

    /** A value of another type fails the build before the plain index is ready, and a duplicate after that. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void failedWideningKeepsUniquenessInPlaceOfAPlainIndex(boolean isDuplicate) {
        front.applySchema(UNIQUE_INDEX);
        front.write(transaction -> transaction.addVertex(
                new VertexRecord(
                        ElementId.of("other"), "seller", Map.of(KEY, Front.toProperties(isDuplicate ? "value1" : 1))),
                false));

        assertThat(front.applySchema(new SchemaSpec.Index("", KEY, IndexType.STRING, true), Front.STRING_INDEX))
                .hasSize(1);

        assertThat(listIndexes()).containsExactly(UNIQUE_INDEX);
        assertThatThrownBy(() -> front.set(0, "value999")).hasMessageStartingWith("CONSTRAINT_VIOLATION");
        assertThat(front.find("value999")).containsExactly(999L);
    }

    @Test
    void backupHasAUniqueIndexInPlaceOfItsPlainSuccessorDuringAWidening() {
        front.applySchema(UNIQUE_INDEX);
        startChange(List.of(new SchemaSpec.Index("", KEY, IndexType.STRING, true), Front.STRING_INDEX));
        BuildProgress progress = BuildProgress.of(false, "");
        while (front.view.getMap().schema().listNeededDroppingIndexes().isEmpty()) {
            assertThat(progress.done()).isFalse();
            progress = front.advanceBuild(progress.continuation());
        }

        assertThat(front.beginBackup().schema().indexes()).containsExactly(UNIQUE_INDEX);
    }

    private void startChange(List<SchemaSpec.Index> indexes) {
        front.run(() -> new SchemaStore(front.view).apply(new SchemaSpec(indexes, List.of()), ApplyOptions.ALLOW_DROP));
    }

    @Test
    void uniqueIndexSurvivesTheFailureOfItsReplacementOnAllLabels() {
        front.applySchema(UNIQUE_INDEX);
        SchemaSpec.Index onAllLabels = new SchemaSpec.Index("", KEY, IndexType.LONG, true);
        front.run(() -> new SchemaStore(front.view)
                .apply(new SchemaSpec(List.of(onAllLabels), List.of()), ApplyOptions.ALLOW_DROP));
        // Releases a value while the first index is dropping.
        front.set(1);
        cluster.runForSeconds(5);

        assertThat(front.applySchema(onAllLabels)).hasSize(1);

        assertThat(listIndexes()).containsExactly(UNIQUE_INDEX);
        assertThatThrownBy(() -> front.set(0, "value999")).hasMessageStartingWith("CONSTRAINT_VIOLATION");
        front.set(0, "value1");
        assertThat(front.find("value1")).containsExactly(0L);
        front.assertAllReplicasExact();
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
    }

    @Test
    void verifyReportsNoDifferenceForAnIndexThatIsDroppedMeanwhile() {
        front.applySchema(Front.STRING_INDEX);
        Front auditor = cluster.addFront(false);
        IndexCluster.HeldMessages scans = cluster.hold(IndexMethods.SCAN_POSTINGS, SimulatedMessage::isRequest);
        CompletableFuture<VerificationReport> report = auditor.startVerify();
        cluster.simulation.runUntil(() -> !scans.messages().isEmpty());

        front.applySchema();
        cluster.runForSeconds(2);
        scans.release();

        assertThat(cluster.simulation.await(report).replicas())
                .isNotEmpty()
                .allMatch(replica -> replica.state() == VerificationReport.State.EXACT);
    }

    /** Has the effect of an index that becomes ready between the backup's timestamp and its reading of the schema. */
    @Test
    void backupIncludesAnIndexThatBecameReadyAfterItsFirstTimestamp() {
        front.applySchema(Front.STRING_INDEX);
        long readyTimestamp = front.run(front.view::getTimestamp) + Timestamps.fromMillis(300);
        Schema schema = front.view.getMap().schema();
        assertThat(front.run(() -> front.view.callMetadataLeader(
                        MetadataProtocol.SET_SCHEMA,
                        schema.withIndexes(List.of(schema.indexes().getFirst().withReadyTimestamp(readyTimestamp))))))
                .isTrue();

        assertThat(front.beginBackup().schema().indexes()).containsExactly(Front.STRING_INDEX);
    }

    @Test
    void indexOverValuesOfAnotherTypeFailsAndNamesVertices() {
        front.set(42, 7);

        assertThat(front.applySchema(Front.STRING_INDEX))
                .singleElement()
                .asString()
                .startsWith("INVALID_REQUEST")
                .contains("[42]");

        assertThat(listIndexes()).isEmpty();
    }

    @Test
    void searchPlannedBeforeDropMissesNoWriteThatResolvesAfterIt() {
        front.applySchema(Front.STRING_INDEX);
        cluster.runForSeconds(2);
        Front operator = cluster.addFront(false);
        Front searcher = cluster.addFront(false);
        cluster.holdTimestamps(message -> cluster.indexNodes.contains(message.getTarget()));
        cluster.hold(TransactionMethods.RESOLVE, message -> true);
        front.setAll(20, "pending");
        IndexCluster.HeldMessages searches = cluster.hold(IndexMethods.SEARCH, SimulatedMessage::isRequest);
        CompletableFuture<List<Long>> found = searcher.startFind("pending");
        cluster.simulation.runUntil(() -> !searches.messages().isEmpty());

        operator.applySchema();
        cluster.simulation.runFor(Duration.ofMillis(1200));
        searches.release();

        assertThatThrownBy(() -> cluster.simulation.await(found)).hasMessageStartingWith("RETRYABLE");
    }

    @Test
    void claimReadPlannedBeforeIndexWasRecreatedIsRepeatedWithNewIndex() {
        front.applySchema(UNIQUE_INDEX);
        Front searcher = cluster.addFront(false);
        IndexCluster.HeldMessages reads = cluster.hold(
                StorageMethods.READ_BATCH, message -> message.getSource().equals(searcher.node));
        // A batch that times out is resent as single reads.
        IndexCluster.HeldMessages resentReads =
                cluster.hold(StorageMethods.READ, message -> message.getSource().equals(searcher.node));
        CompletableFuture<List<Long>> found = searcher.startFind("value1");
        cluster.simulation.runUntil(() -> !reads.messages().isEmpty());
        front.applySchema();
        front.set(1, "changed");
        front.set(2, "value1");
        front.applySchema(UNIQUE_INDEX);
        assertThat(found).isNotDone();
        reads.release();
        resentReads.release();
        assertThat(cluster.simulation.await(found)).containsExactly(2L);
    }

    /** Otherwise a write that skips a dropped index could commit below the snapshot of a search that still uses it. */
    @Test
    void writeThatKnowsOfDropStartsAboveEverySnapshotThatDoesNot() {
        front.applySchema(UNIQUE_INDEX);
        Front writer = cluster.addFront(false);
        IndexCluster.HeldMessages grants =
                cluster.holdTimestamps(message -> message.getTarget().equals(writer.node));
        CompletableFuture<GraphTransaction> started = writer.startTransaction(CompletableFuture::completedFuture);
        cluster.simulation.runUntil(() -> grants.messages().size() == cluster.storageNodes.size());
        grants.interception().cancel();

        long searchTimestamp = front.run(front.view::getTimestamp);
        front.run(
                () -> new SchemaStore(front.view).apply(new SchemaSpec(List.of(), List.of()), ApplyOptions.ALLOW_DROP));
        writer.run(writer.view::getTimestamp);
        grants.release();

        GraphTransaction transaction = cluster.simulation.await(started);
        assertThat(transaction.getSchema().indexes()).singleElement().matches(IndexDefinition::isDropping);
        assertThat(transaction.getTimestamp()).isGreaterThan(searchTimestamp);
    }

    @Test
    void returnsOnlyWhenExistingEdgesAreInTheNewOrder() {
        front.write(transaction -> {
            for (long id = 1; id < VERTEX_COUNT; id++) {
                EdgeKey key = new EdgeKey(ElementId.of(0), "paid", ElementId.of(id), ElementId.of(id), false);
                transaction.addEdge(new EdgeRecord(key, Map.of("time", id)));
            }
        });
        assertThat(front.applySchema(new SchemaSpec(List.of(), List.of(new EdgeOrder("paid", "time")))))
                .isEmpty();
        cluster.runForSeconds(2);
        ClusterStatus status = front.run(() -> front.view.callMetadataLeader(MetadataProtocol.GET_STATUS, null));
        assertThat(status.reports())
                .allSatisfy(report -> assertThat(report.findStatus().problems()).isEmpty());
    }

    @Test
    void enforcesDroppedUniqueIndexUntilEarlierTransactionsAreResolved() {
        front.applySchema(UNIQUE_INDEX);
        front.run(
                () -> new SchemaStore(front.view).apply(new SchemaSpec(List.of(), List.of()), ApplyOptions.ALLOW_DROP));
        assertThatThrownBy(() -> front.set(1, "value2")).hasMessageStartingWith("CONSTRAINT_VIOLATION");
        assertThat(front.listNotices()).singleElement().asString().contains("is dropping", "run it again");

        assertThat(front.applySchema()).isEmpty();

        assertThat(listIndexes()).isEmpty();
        front.set(1, "value2");
    }

    @Test
    void dropReportsScanErrorThatIsNotRetryable() {
        front.applySchema(UNIQUE_INDEX);
        cluster.replaceHandler(cluster.getLeader(0), IndexMethods.SCAN_POSTINGS, (_, _) -> {
            throw StratagraphException.invalidRequest("unreadable store");
        });

        assertThatThrownBy(front::applySchema).hasMessage("INVALID_REQUEST: unreadable store");
    }

    @Test
    void replacesUniqueIndexByPlainOne() {
        front.applySchema(UNIQUE_INDEX);

        assertThat(front.applySchema(Front.STRING_INDEX)).isEmpty();

        assertThat(listIndexes()).containsExactly(Front.STRING_INDEX);
        front.set(1, "value2");
        assertThat(front.find("value2")).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void droppedIndexCanBeAddedAgain() {
        front.applySchema(UNIQUE_INDEX);
        front.applySchema();
        front.set(1, "changed");
        front.set(2, "value1");

        assertThat(front.applySchema(UNIQUE_INDEX)).isEmpty();

        assertThat(front.find("value1")).containsExactly(2L);
        front.assertAllReplicasExact();
    }

    @Test
    void replicaThatWasDownBuildsIndexWhenItReturns() {
        cluster.indexNodes.getFirst().kill();
        front.applySchema(Front.STRING_INDEX);
        assertThat(front.find("value7")).containsExactly(7L);

        cluster.startIndexNode(cluster.indexNodes.getFirst());

        cluster.waitUntilReady();
        front.assertAllReplicasExact();
    }

    @Test
    void applyingSameSchemaChangesNothing() {
        front.applySchema(UNIQUE_INDEX);
        List<IndexDefinition> before = front.view.getMap().schema().indexes();

        front.applySchema(UNIQUE_INDEX);

        assertThat(front.view.getMap().schema().indexes()).isEqualTo(before);
    }

    @Test
    void buildDoesNotWaitForAReplicaThatIsCutOffFromStorage() {
        cluster.simulation.getNetwork().partition(List.of(cluster.indexNodes.getFirst()), cluster.storageNodes);
        long healNanos = cluster.simulation.getNanos() + TimeUnit.SECONDS.toNanos(30);
        cluster.simulation.schedule(TimeUnit.SECONDS.toNanos(30), cluster.simulation.getNetwork()::heal);

        assertThat(front.applySchema(Front.STRING_INDEX)).isEmpty();

        assertThat(front.find("value7")).containsExactly(7L);
        assertThat(cluster.simulation.getNanos()).isLessThan(healNanos);
    }

    private List<SchemaSpec.Index> listIndexes() {
        return front.view.getMap().schema().indexes().stream()
                .map(SchemaSpec.Index::of)
                .toList();
    }

    /** Gives new values to every {@code stride}th vertex of the first half. */
    private void writeUntilStopped(Front writer, long id, int stride) {
        String value = "written" + ++writeCount;
        writer.startSet(id, value).thenRun(() -> {
            writtenValues.put(id, value);
            if (!writersStopped) {
                writeUntilStopped(writer, (id + stride) % (VERTEX_COUNT / 2), stride);
            }
        });
    }
}
