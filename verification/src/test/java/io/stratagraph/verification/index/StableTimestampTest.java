package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.MetadataProtocol;
import io.stratagraph.protocol.feed.FeedCursor;
import io.stratagraph.protocol.feed.FeedMerger;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.simulation.SimulatedMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Reads trail the commits in progress, and still include everything that a client has learned of. */
class StableTimestampTest {
    private static final ElementId NEW_ID = ElementId.of(100);
    private static final Duration INTERVAL = Duration.ofNanos(200_000);

    private final IndexCluster cluster = new IndexCluster(1, 3, 1);
    private final Front writer = cluster.addFront(false);
    private final Front reader = cluster.addFront(false);

    StableTimestampTest() {
        writer.addVertices(2, _ -> 0L);
        readValues(ElementId.of(0));
    }

    @Test
    void idleLaneAcknowledgesWithoutAnotherRound() {
        cluster.runForSeconds(2);
        IndexCluster.HeldMessages prepares = cluster.hold(TransactionMethods.PREPARE, SimulatedMessage::isRequest);
        CompletableFuture<Void> write = startWrite(writer, 1);
        cluster.simulation.runUntil(() -> !prepares.messages().isEmpty());
        cluster.holdTimestamps(message -> message.getSource().equals(writer.node));
        prepares.release();

        cluster.simulation.await(write);
        assertThat(readValues(ElementId.of(0))).isEqualTo(Front.toProperties(1L));
    }

    @Test
    void readTrailsABusyWriterUntilASnapshotIsPublished() {
        keepBusy(writer);
        long freshTimestamp = writer.run(writer.view::getWriteTimestamp);

        assertThat(reader.run(reader.view::getReadTimestamp)).isLessThan(freshTimestamp);
        long published = writer.run(writer.view::getSnapshotTimestamp);
        assertThat(published).isGreaterThan(freshTimestamp);
        assertThat(reader.run(reader.view::getReadTimestamp)).isGreaterThan(published);
    }

    /** A removal by expiry begins in the same way. */
    @Test
    void interactiveTransactionOfABusyLaneKeepsTheLagAndRevealsNoLaterState() {
        keepBusy(writer);
        long freshTimestamp = writer.run(writer.view::getWriteTimestamp);

        long snapshotTimestamp = writer.beginTransaction().getTimestamp();

        assertThat(reader.run(reader.view::getReadTimestamp)).isBetween(snapshotTimestamp, freshTimestamp - 1);
    }

    @Test
    void interactiveTransactionOfAnIdleLaneHasAFreshSnapshot() {
        cluster.runForSeconds(2);
        long freshTimestamp = reader.run(reader.view::getTimestamp);

        assertThat(writer.beginTransaction().getTimestamp()).isGreaterThan(freshTimestamp);
    }

    @Test
    void readerOfTheFeedKeepsTheLag() {
        writer.applySchema(new SchemaSpec(List.of(), List.of()).withFeed(new FeedConfig(3600)));
        FeedMerger merger = new FeedMerger(reader.view);
        FeedCursor cursor = reader.run(() -> merger.findCurrentCursor(Long.MAX_VALUE / 2));
        keepBusy(writer);
        long freshTimestamp = writer.run(writer.view::getWriteTimestamp);

        FeedMerger.Page page = reader.run(() -> merger.readPage(cursor, 1 << 20, Long.MAX_VALUE / 2));

        assertThat(page.transactions()).hasSize(100);
        assertThat(page.current().version().commitTimestamp()).isLessThan(freshTimestamp);
    }

    @Test
    void writeOfABusyLaneReadsBesideItsTimestamp() {
        keepBusy(writer);
        writer.run(writer.view::getWriteTimestamp);
        IndexCluster.HeldMessages rounds =
                cluster.holdTimestamps(message -> message.getSource().equals(writer.node));
        List<Object> seenValues = new ArrayList<>();

        CompletableFuture<Void> write = startRecordingWrite(seenValues);
        cluster.simulation.runFor(Duration.ofMillis(5));

        assertThat(seenValues).containsExactly(0L);
        assertThat(write).isNotDone();
        rounds.release();
        cluster.simulation.await(write);
        assertThat(seenValues).containsExactly(0L);
    }

    @Test
    void writeRunsAgainIfItsProvisionalSnapshotLacksAnAcknowledgedWrite() {
        keepBusy(writer);
        writer.run(writer.view::getWriteTimestamp);
        IndexCluster.HeldMessages rounds =
                cluster.holdTimestamps(message -> message.getSource().equals(writer.node));
        cluster.simulation.await(startWrite(reader, 1));
        List<Object> seenValues = new ArrayList<>();

        CompletableFuture<Void> write = startRecordingWrite(seenValues);
        cluster.simulation.runFor(Duration.ofMillis(1));
        rounds.release();
        cluster.simulation.await(write);

        assertThat(seenValues).containsExactly(0L, 1L);
    }

    @Test
    void writeIsUnknownIfNoStableTimestampCanIncludeIt() {
        keepBusy(writer);
        IndexCluster.HeldMessages prepares = cluster.hold(TransactionMethods.PREPARE, SimulatedMessage::isRequest);
        CompletableFuture<Void> write = startWrite(writer, 1);
        cluster.simulation.runUntil(() -> !prepares.messages().isEmpty());
        IndexCluster.HeldMessages rounds =
                cluster.holdTimestamps(message -> message.getSource().equals(writer.node));
        prepares.release();

        assertThatThrownBy(() -> cluster.simulation.await(write)).hasMessageStartingWith("UNKNOWN_OUTCOME");
        rounds.release();
    }

    @Test
    void readFindsTheVertexThatHasTakenARefusedId() {
        Front creator = cluster.addFront(false);
        keepBusy(creator);
        keepBusy(writer);
        IndexCluster.HeldMessages prepares = cluster.hold(
                TransactionMethods.PREPARE,
                message -> message.isRequest() && message.getSource().equals(writer.node));
        CompletableFuture<Void> refused = startCreation(writer);
        cluster.simulation.runUntil(() -> !prepares.messages().isEmpty());
        // The creator begins later, and never learns that it has committed.
        IndexCluster.HeldMessages votes = cluster.hold(
                TransactionMethods.PREPARE, message -> message.getTarget().equals(creator.node));
        startCreation(creator);
        cluster.simulation.runUntil(() -> !votes.messages().isEmpty());
        prepares.release();

        assertThatThrownBy(() -> cluster.simulation.await(refused)).hasMessageStartingWith("CONSTRAINT_VIOLATION");
        assertThat(readValues(NEW_ID)).isEqualTo(Front.toProperties(7L));
    }

    /** The error describes a snapshot that later reads may lack. */
    @Test
    void cancelledWriteReportsNoConstraintViolationOfAnUnpublishedSnapshot() {
        keepBusy(writer);
        RequestContext context = writer.transactions.createContext(
                writer.getLoop().getNanos() + Duration.ofSeconds(1).toNanos());

        CompletableFuture<Void> write = Futures.callOnLoop(
                writer.getLoop(),
                () -> writer.transactions.runWrite(
                        context,
                        transaction -> transaction.verifySpeculation().thenRun(() -> {
                            cluster.holdTimestamps(
                                    message -> message.getSource().equals(writer.node));
                            context.cancel(StratagraphException.retryable("timeout"));
                            throw StratagraphException.constraintViolation("taken");
                        })));

        assertThatThrownBy(() -> cluster.simulation.await(write)).hasMessageStartingWith("RETRYABLE");
    }

    @Test
    void readWithANewSchemaIsAboveTheChange() {
        Schema schema = new Schema(writer.view.getMap().schema().version() + 1, 0, List.of(), List.of());
        long timestamp = writer.run(writer.view::getTimestamp);

        writer.run(() -> writer.view.callMetadataLeader(MetadataProtocol.SET_SCHEMA, schema));

        assertThat(reader.run(reader.view::getReadTimestamp)).isGreaterThan(timestamp);
        assertThat(reader.view.getMap().schema()).isEqualTo(schema);
    }

    /** Overlapping commits, which wait 20 ms for their votes, give the lane of {@code front} a lag. */
    private void keepBusy(Front front) {
        for (int round = 0; round < 10; round++) {
            IndexCluster.HeldMessages votes = cluster.hold(TransactionMethods.PREPARE, message -> !message.isRequest());
            List<CompletableFuture<Void>> writes = new ArrayList<>();
            for (int index = 0; index < 10; index++) {
                writes.add(startWrite(front, 0));
                cluster.simulation.runFor(INTERVAL);
            }
            cluster.simulation.runFor(Duration.ofMillis(20));
            front.run(front.view::getTimestamp);
            votes.release();
            cluster.simulation.await(Futures.collectAll(writes));
        }
        cluster.simulation.runFor(Duration.ofMillis(50));
    }

    private static CompletableFuture<Void> startWrite(Front front, long value) {
        return front.startTransaction(transaction -> {
            transaction.setProperty(ElementId.of(0), Front.KEY, Front.toProperties(value));
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Each attempt records the value of vertex 0, without validating it, and writes vertex 1. */
    private CompletableFuture<Void> startRecordingWrite(List<Object> seenValues) {
        return writer.startTransaction(transaction -> transaction
                .getPrefetchReader()
                .readVertices(List.of(ElementId.of(0)), VertexQuery.WHOLE)
                .thenAccept(records -> {
                    seenValues.add(Objects.requireNonNull(records.getFirst())
                            .getValues(Front.KEY)
                            .getFirst()
                            .value());
                    transaction.setProperty(ElementId.of(1), Front.KEY, Front.toProperties(2L));
                }));
    }

    private static CompletableFuture<Void> startCreation(Front front) {
        return front.startTransaction(transaction -> {
            transaction.addVertex(createVertex(), false);
            return CompletableFuture.completedFuture(null);
        });
    }

    private static VertexRecord createVertex() {
        return new VertexRecord(NEW_ID, Front.LABEL, Map.of(Front.KEY, Front.toProperties(7L)));
    }

    private List<PropertyValue> readValues(ElementId id) {
        VertexRecord record = reader.read(
                        transaction -> transaction.getReader().readVertices(List.of(id), VertexQuery.WHOLE))
                .getFirst();
        return record == null ? List.of() : record.getValues(Front.KEY);
    }
}
