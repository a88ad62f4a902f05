package io.stratagraph.verification.index;

import static io.stratagraph.verification.index.SplitCluster.SOURCE;
import static io.stratagraph.verification.index.SplitCluster.VERTEX_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.simulation.NetworkConditions;
import io.stratagraph.simulation.SimulatedNode;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.expiry.VertexDrop;
import io.stratagraph.verification.index.IndexCluster.HeldMessages;
import io.stratagraph.verification.index.SplitCluster.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Splits beside writes that are larger or faster than the replay. All times are simulated. */
class SplitLoadTest {
    private static final String LARGE_VALUE = "x".repeat(50_000);

    private final SplitCluster splits = new SplitCluster(SplitCluster.createSchema());
    private final IndexCluster cluster = splits.cluster;
    private final Simulation simulation = splits.simulation;
    private final Front front = splits.front;
    private final List<Long> ids = splits.listVertexIds(SOURCE, VERTEX_COUNT);

    /** The client writes 2.5 MB/s, and a call with 512 KiB takes over 0.3 s. */
    @Test
    void slowsTheWritesThatOutpaceTheReplay() {
        delayImports(300);
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        long deadlineNanos = simulation.getNanos() + TimeUnit.SECONDS.toNanos(30);

        for (int index = 0; !split.isDone() && simulation.getNanos() < deadlineNanos; index++) {
            writeLargeValues(ids.subList(index % 8, index % 8 + 1));
            simulation.runFor(Duration.ofMillis(15));
        }

        assertThat(split).isCompletedWithValue(List.of(2, 3));
        splits.assertConsistent();
    }

    /** Calls without batches need no Raft round. The round trip rises to 160 ms at {@code slowdownMillis}, and each write has 2 KB. */
    @ParameterizedTest
    @CsvSource({"0, 10", "0, 3", "2000, 10"})
    void convergesAtTheFirstAttemptWithLongRoundTrips(long slowdownMillis, long writeIntervalMillis) {
        simulation.schedule(
                TimeUnit.MILLISECONDS.toNanos(slowdownMillis),
                () -> simulation
                        .getNetwork()
                        .setConditions(
                                NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(80), Duration.ofMillis(81))));
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        long deadlineNanos = simulation.getNanos() + TimeUnit.SECONDS.toNanos(20);
        List<CompletableFuture<Void>> writes = new ArrayList<>();

        while (!split.isDone() && simulation.getNanos() < deadlineNanos) {
            ElementId id = ElementId.of(ids.get(writes.size() % ids.size()));
            writes.add(front.startWrite(
                    transaction -> transaction.setProperty(id, "content", Front.toProperties("x".repeat(2_000)))));
            simulation.runFor(Duration.ofMillis(writeIntervalMillis));
        }

        assertThat(split).isCompletedWithValue(List.of(2, 3));
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
        writes.forEach(simulation::await);
        splits.assertConsistent();
    }

    /** The commit arrives after the replay has caught up, and its 10 MB take several seconds to replay. */
    @Test
    void unfreezesInsteadOfReplayingALargeCommit() {
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        cluster.runForSeconds(6);
        SimulatedNode sourceLeader = cluster.getLeader(SOURCE);
        HeldMessages timestamps = cluster.holdTimestamps(
                message -> message.isRequest() && message.getSource().equals(sourceLeader));
        replay.release();
        simulation.runFor(Duration.ofMillis(100));
        writeLargeValues(ids.subList(0, 200));
        delayImports(300);
        timestamps.release();

        while (!split.isDone()) {
            long startNanos = simulation.getNanos();
            front.set(ids.getLast(), startNanos);
            assertThat(splits.readValue(ids.getLast())).isEqualTo(startNanos);
            assertThat(Duration.ofNanos(simulation.getNanos() - startNanos)).isLessThan(Duration.ofMillis(1500));
            simulation.runFor(Duration.ofMillis(50));
        }

        assertThat(split).isCompletedWithValue(List.of(2, 3));
        splits.assertConsistent();
    }

    @Test
    void cancelsBeforeTheLoggedWritesFillTheDiskOfAFollower() {
        HeldMessages copy = splits.holdStep(Step.COPY);
        HeldMessages opens = splits.holdStep(Step.OPEN);
        splits.startSplit(SOURCE);
        simulation.runUntil(
                () -> !copy.messages().isEmpty() || !opens.messages().isEmpty());
        writeLargeValues(ids.subList(0, 100));
        cluster.runForSeconds(3);
        assertThat(splits.fetchSlots().isDeleted(2)).isFalse();
        SimulatedNode follower = cluster.storageNodes.stream()
                .filter(node -> !node.equals(cluster.getLeader(SOURCE)))
                .findFirst()
                .orElseThrow();
        long capacityBytes = 1L << 40;
        follower.setDiskCapacityBytes(capacityBytes);
        long freeBytes = simulation
                .await(front.startCall(follower, SplitMethods.GET_USAGE, SOURCE))
                .freeBytes();

        follower.setDiskCapacityBytes(capacityBytes - freeBytes + (8 << 20));
        cluster.runForSeconds(3);

        assertThat(splits.fetchSlots().isDeleted(2)).isTrue();
        assertThat(splits.fetchSlots().isServing(SOURCE)).isTrue();
    }

    /** A target measures its rows before each batch, so no rewrite may follow a large value in one. The edges lower the commit's mean size. */
    @Test
    void largeValueEndsItsImportBatch() {
        HeldMessages replay = splits.holdStep(Step.REPLAY);
        CompletableFuture<List<Integer>> split = splits.startSplit(SOURCE);
        splits.waitForMessage(replay);
        long id = ids.getFirst();
        Mutation largeWrite =
                new Mutation.SetProperty(ElementId.of(id), "content", Front.toProperties("x".repeat(200_000)));
        front.write(transaction -> {
            transaction.setProperty(ElementId.of(id), "content", Front.toProperties("x".repeat(200_000)));
            for (long number = 0; number < 100; number++) {
                transaction.addEdge(SplitCluster.createEdge(ids.get(1), ids.get(1), number));
            }
        });
        front.set(id, -1L);
        Set<Integer> followingMutationCounts = new HashSet<>();
        simulation.getNetwork().addInterceptor(message -> {
            if (!message.isRequest() || message.getMethod().id() != SplitMethods.IMPORT.id()) {
                return false;
            }
            message.decodeRequest(SplitMethods.IMPORT).stream()
                    .map(SplitMethods.ImportRequest.class::cast)
                    .flatMap(request -> request.batches().stream())
                    .map(SplitLoadTest::listMutations)
                    .filter(mutations -> mutations.contains(largeWrite))
                    .forEach(mutations ->
                            followingMutationCounts.add(mutations.size() - 1 - mutations.indexOf(largeWrite)));
            return false;
        });

        replay.release();
        simulation.await(split);

        assertThat(followingMutationCounts).containsExactly(0);
        assertThat(splits.readValue(id)).isEqualTo(-1L);
    }

    private static List<Mutation> listMutations(ImportBatch batch) {
        return batch.step() instanceof ImportBatch.Records records
                ? records.commits().stream()
                        .flatMap(commit -> commit.mutations().stream())
                        .toList()
                : List.of();
    }

    /** The hub has more lists than a cache entry holds. The copy sends vertices first, so the last property key gets the first label's token in the target. */
    @Test
    void dropOfAHubContinuesAcrossASwitch() {
        ElementId hub = ElementId.of(ids.getFirst());
        int edgeCount = 12_000;
        front.write(transaction -> {
            for (long number = 0; number < edgeCount; number++) {
                transaction.addEdge(new EdgeRecord(
                        new EdgeKey(
                                hub,
                                "label" + Math.max(0, number - edgeCount + 300),
                                ElementId.of(ids.get(1)),
                                ElementId.of(number),
                                false),
                        Map.of()));
            }
        });
        front.write(transaction ->
                ids.forEach(id -> transaction.setProperty(ElementId.of(id), "note", Front.toProperties(1L))));
        front.write(transaction -> transaction.markVertex(hub, false));
        VertexDrop.Progress progress = runDropStep(VertexDrop.startAt(hub));
        assertThat(progress.next().direction()).isEqualTo(Direction.OUT);
        int removedCount = progress.removedEdgeCount();

        splits.splitPartition(SOURCE);
        while (progress.next() != null) {
            progress = runDropStep(progress.next());
            removedCount += progress.removedEdgeCount();
        }

        assertThat(removedCount).isEqualTo(edgeCount);
        splits.assertConsistent();
    }

    private VertexDrop.Progress runDropStep(VertexDrop drop) {
        return front.run(() -> drop.runStep(front.transactions, ""));
    }

    private void writeLargeValues(List<Long> vertexIds) {
        front.write(transaction -> vertexIds.forEach(
                id -> transaction.setProperty(ElementId.of(id), "content", Front.toProperties(LARGE_VALUE))));
    }

    private void delayImports(long delayMillis) {
        simulation.getNetwork().addInterceptor(message -> {
            boolean isDelayed = message.isRequest() && message.getMethod().id() == SplitMethods.IMPORT.id();
            if (isDelayed) {
                simulation.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), message::deliver);
            }
            return isDelayed;
        });
    }
}
