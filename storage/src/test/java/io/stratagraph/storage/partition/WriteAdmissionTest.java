package io.stratagraph.storage.partition;

import static io.stratagraph.storage.partition.StorageClient.setValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.CommitResult;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionMethods;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.simulation.LoopConditions;
import io.stratagraph.simulation.SimulatedNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A write is admitted by what applying it costs, not by the size of its request. */
class WriteAdmissionTest {
    private static final List<PropertyValue> MEGABYTE = List.of(PropertyValue.of("x".repeat(1_000_000)));

    private final StorageCluster cluster = new StorageCluster(1);
    private final StorageClient client = cluster.addClient();

    @Test
    void refusesToGrowAVertexPastTheLimitAndAllowsOtherChanges() {
        ElementId vertex = addVertex(16);

        assertThat(getAbortReason(startCommit(setBody(vertex, 16)))).isEqualTo(AbortReason.TOO_LARGE);

        client.commit(setBody(vertex, 0));
        client.commit(new Mutation.SetProperty(vertex, "body1", List.of()), setBody(vertex, 16));
        client.commit(new Mutation.DropVertex(vertex));
        assertThat(client.read(vertex)).isNull();
    }

    @Test
    void concurrentWritesCannotExceedTheVertexLimitTogether() {
        ElementId vertex = addVertex(15);

        List<CompletableFuture<CommitResult>> results = IntStream.range(15, 19)
                .mapToObj(index -> startCommit(setBody(vertex, index)))
                .toList();

        assertThat(results.stream().map(cluster::await))
                .filteredOn(CommitResult.Committed.class::isInstance)
                .hasSize(1);
    }

    @Test
    void refusesASmallRequestThatRewritesMoreThanALoopCanHold() {
        List<ElementId> vertices = Stream.generate(() -> addVertex(14)).limit(5).toList();

        CompletableFuture<CommitResult> result =
                startCommit(vertices.stream().map(vertex -> setValue(vertex, 1)).toArray(Mutation[]::new));

        assertThat(getAbortReason(result)).isEqualTo(AbortReason.TOO_LARGE);
        client.commit(setValue(vertices.getFirst(), 1));
        cluster.runForMillis(1_000);
        assertThat(cluster.sumReservedBytes()).isZero();
    }

    @Test
    void refusesLargeRewritesBehindOthersAndStillAdmitsSmallOnes() {
        ElementId large = addVertex(8);
        ElementId small = client.addVertex(0, 0);
        List<TransactionKey> keys = Stream.generate(client::createKey).limit(4).toList();
        keys.forEach(key -> client.prepare(key, new int[] {0, 1}, setValue(large, 1)));

        assertThat(getAbortReason(startCommit(setValue(large, 2)))).isEqualTo(AbortReason.OVERLOADED);
        client.commit(setValue(small, 2));

        client.resolve(0, keys.getFirst(), TransactionMethods.ResolveRequest.ABORTED);
        client.commit(setValue(large, 2));
        assertThat(cluster.sumReservedBytes()).isPositive();
        cluster.changeLeader(0);
        cluster.runForMillis(1_000);
        assertThat(cluster.sumReservedBytes()).isZero();
    }

    @Test
    void logsPendingWritesSeparatelyOnceAnotherHasEnlargedTheirVertex() {
        ElementId vertex = client.addVertex(0, 0);
        List<TransactionKey> keys = Stream.generate(client::createKey).limit(20).toList();
        keys.forEach(key -> client.prepare(key, new int[] {0, 1}, setValue(vertex, 1)));
        client.commit(setBody(vertex, 0));
        long commitTimestamp = client.getTimestamp();
        double entryCount = cluster.sumMetric("stratagraph.storage.log.entries");

        keys.forEach(key -> client.call(
                cluster.getLeader(0),
                TransactionMethods.RESOLVE,
                new TransactionMethods.ResolveRequest(0, key.id(), commitTimestamp)));
        cluster.runForMillis(100);

        assertThat(cluster.sumMetric("stratagraph.storage.log.entries"))
                .isGreaterThanOrEqualTo(entryCount + keys.size());
        assertThat(client.read(vertex)).isEqualTo(1L);
    }

    @Test
    void refusesAWriteThatOnlyTheLeaderCouldHold() {
        ElementId vertex = client.addVertex(0, 0);
        SimulatedNode leader = cluster.getLeader(0);
        SimulatedNode small = cluster.getOtherNodes(leader).getFirst();
        LoopConditions usual = LoopConditions.DEFAULT;
        small.kill();
        small.setLoopConditions(
                new LoopConditions(usual.maxTaskTime(), usual.sendInterval(), usual.sliceWorkUnits(), 4 << 20));
        cluster.start(small);
        cluster.runForMillis(12_000);
        cluster.moveLeader(0, leader);
        cluster.runForMillis(100);

        assertThat(cluster.await(startCommit(setBody(vertex, 0), setBody(vertex, 1), setBody(vertex, 2))))
                .isInstanceOfSatisfying(
                        CommitResult.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.TOO_LARGE));
        client.commit(setBody(vertex, 0));
    }

    @Test
    void refusesAsTooLargeAWriteWhoseSharesFitOnlySeparatelyOnTheirNode() {
        SimulatedNode leader = cluster.getLeader(0);
        LoopConditions usual = LoopConditions.DEFAULT;
        leader.kill();
        leader.setLoopConditions(
                new LoopConditions(usual.maxTaskTime(), usual.sendInterval(), usual.sliceWorkUnits(), 4 << 20));
        cluster.start(leader);
        cluster.waitUntilReady();
        cluster.runForMillis(2_000);
        Mutation[] shares = IntStream.range(0, 3)
                .mapToObj(partition -> {
                    cluster.moveLeader(partition, leader);
                    return setBody(client.addVertex(partition, 0), 0);
                })
                .toArray(Mutation[]::new);

        assertThat(getAbortReason(startCommit(shares))).isEqualTo(AbortReason.TOO_LARGE);

        for (Mutation share : shares) {
            cluster.runForMillis(1_000);
            client.commit(share);
        }
    }

    /** An element with {@code body0} has 100 MB of index keys. {@code body1} has no index. */
    @Test
    void refusesSmallWritesWhoseCompositeKeysAreTooLarge() {
        List<ElementId> indexed = Stream.generate(() -> addVertex(1)).limit(6).toList();
        List<ElementId> unindexed =
                Stream.generate(() -> client.addVertex(0, 0)).limit(6).toList();
        unindexed.forEach(vertex -> client.commit(setBody(vertex, 1)));
        client.setSchema(CompositeSchemas.createSchema(100, StorageClient.KEY, "body0"));
        cluster.runForMillis(1_000);

        assertTooLarge(indexed.stream().map(vertex -> setValue(vertex, 1)));
        assertTooLarge(indexed.stream().map(Mutation.DropVertex::new));
        assertTooLarge(unindexed.stream().map(vertex -> setBody(vertex, 0)));
        Map<String, Object> edgeProperties =
                Map.of(StorageClient.KEY, 1L, "body0", MEGABYTE.getFirst().value());
        assertTooLarge(indexed.stream()
                .map(vertex ->
                        new EdgeRecord(new EdgeKey(vertex, "paid", vertex, ElementId.of(1), false), edgeProperties))
                .map(edge -> new Mutation.AddEdge(Direction.OUT, edge)));
        client.commit(unindexed.stream().map(vertex -> setValue(vertex, 1)).toArray(Mutation[]::new));
    }

    private void assertTooLarge(Stream<Mutation> mutations) {
        assertThat(cluster.await(startCommit(mutations.toArray(Mutation[]::new))))
                .isInstanceOfSatisfying(
                        CommitResult.Aborted.class,
                        aborted -> assertThat(aborted.message()).contains("maxIndexKeyBytes"));
    }

    private ElementId addVertex(int megabytes) {
        ElementId vertex = client.addVertex(0, 0);
        client.commit(IntStream.range(0, megabytes)
                .mapToObj(index -> setBody(vertex, index))
                .toArray(Mutation[]::new));
        cluster.runForMillis(1_000);
        return vertex;
    }

    private static Mutation setBody(ElementId vertex, int index) {
        return new Mutation.SetProperty(vertex, "body" + index, MEGABYTE);
    }

    private CompletableFuture<CommitResult> startCommit(Mutation... mutations) {
        return client.startCommit(client.getTimestamp(), List.of(), mutations);
    }

    private AbortReason getAbortReason(CompletableFuture<CommitResult> result) {
        return ((CommitResult.Aborted) cluster.await(result)).reason();
    }

    @Test
    void leaderRefusesAPrepareAboveTheRecordLimit() {
        ElementId vertex = client.addVertex(0, 1);
        List<ReadCondition> reads = Collections.nCopies(70, new ReadCondition.Property(vertex, "k".repeat(1_000_000)));

        TransactionStatus vote = cluster.await(client.startPrepare(
                0,
                client.createKey(),
                new int[] {0},
                new PrepareRecord.Conditions(reads, List.of()),
                Collections.nCopies(10, setValue(vertex, 2))));

        assertThat(vote)
                .isInstanceOfSatisfying(
                        TransactionStatus.Aborted.class,
                        aborted -> assertThat(aborted.message()).contains("maxPrepareBytes"));
    }
}
