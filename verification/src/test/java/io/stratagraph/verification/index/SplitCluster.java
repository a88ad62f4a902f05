package io.stratagraph.verification.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.front.admin.ClusterOperations;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.Slots;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.cluster.ClusterShape;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.split.SplitMethods;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.RpcMethod;
import io.stratagraph.simulation.SimulatedMessage;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.verification.index.IndexCluster.HeldMessages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A cluster of two partitions whose vertex n has the value n, and the means to stop a split of partition {@link #SOURCE} at each step. */
final class SplitCluster {
    static final int SOURCE = 1;
    static final int OTHER = 0;
    static final int VERTEX_COUNT = 600;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The steps of a split, each named after the request that performs it. */
    enum Step {
        OPEN,
        COPY,
        REPLAY,
        ACTIVATE,
        SWITCH;

        RpcMethod<?, ?> getMethod() {
            return this == SWITCH ? SplitMethods.END_TRANSFER : SplitMethods.IMPORT;
        }

        boolean matchesCall(SimulatedMessage message) {
            if (!(message.decodeRequest(getMethod()).orElseThrow() instanceof SplitMethods.ImportRequest request)) {
                return true;
            }
            ImportBatch.Step last = request.batches().isEmpty()
                    ? null
                    : request.batches().getLast().step();
            return this
                    == switch (last) {
                        case ImportBatch.Open _ -> OPEN;
                        case ImportBatch.Activate _ -> ACTIVATE;
                        case null, default -> request.isCopied() ? REPLAY : COPY;
                    };
        }
    }

    final IndexCluster cluster;
    final Simulation simulation;
    final Front front;
    private final Front operator;

    /** What the polls of {@link #startSplit} have reported. */
    final List<String> messages = new ArrayList<>();

    SplitCluster(SchemaSpec schema) {
        this(new ClusterShape(3, 2, 2, 3, 2), schema);
    }

    SplitCluster(ClusterShape shape, SchemaSpec schema) {
        cluster = new IndexCluster(1, shape);
        simulation = cluster.simulation;
        front = cluster.addFront(true);
        operator = cluster.addFront(false);
        assertThat(front.applySchema(schema)).isEmpty();
        front.addVertices(VERTEX_COUNT, id -> id);
    }

    static SchemaSpec createSchema(SchemaSpec.Index... furtherIndexes) {
        return new SchemaSpec(
                Stream.concat(Stream.of(Front.createIndex(Front.KEY, IndexType.LONG, false)), Stream.of(furtherIndexes))
                        .toList(),
                List.of());
    }

    /** Polls as {@code cluster split} does, and returns the successors. */
    CompletableFuture<List<Integer>> startSplit(int partition) {
        return Futures.callOnLoop(
                operator.getLoop(), () -> pollSplit(new SplitMethods.SplitRequest(partition, List.of())));
    }

    List<Integer> splitPartition(int partition) {
        return simulation.await(startSplit(partition));
    }

    void stopFronts() {
        front.node.kill();
        operator.node.kill();
    }

    HeldMessages holdStep(Step step) {
        return cluster.hold(step.getMethod(), message -> message.isRequest() && step.matchesCall(message));
    }

    void waitForMessage(HeldMessages held) {
        simulation.runUntil(() -> !held.messages().isEmpty());
    }

    SlotTable fetchSlots() {
        operator.run(operator.view::getTimestamp);
        return operator.view.getMap().slots();
    }

    /** Returns the first vertices in the slots that {@code partition} had at the start. */
    List<Long> listVertexIds(int partition, int count) {
        return LongStream.range(0, VERTEX_COUNT)
                .filter(id -> Slots.getPartition(ElementId.of(id).getSlot(), 2) == partition)
                .limit(count)
                .boxed()
                .toList();
    }

    long findVertexId(int partition) {
        return listVertexIds(partition, 1).getFirst();
    }

    static EdgeRecord createEdge(long source, long target, long number) {
        return new EdgeRecord(
                new EdgeKey(ElementId.of(source), "paid", ElementId.of(target), ElementId.of(number), false),
                Map.of("amount", number));
    }

    static CompletableFuture<Object> readValue(GraphTransaction transaction, long id) {
        return transaction
                .getReader()
                .readVertices(List.of(ElementId.of(id)), VertexQuery.WHOLE)
                .thenApply(vertices ->
                        vertices.getFirst().getValues(Front.KEY).getFirst().value());
    }

    Object readValue(long id) {
        return front.read(transaction -> readValue(transaction, id));
    }

    void assertConsistent() {
        assertThat(front.verifyGraph().hasDifferences()).isFalse();
        cluster.waitUntilReady();
        front.assertAllReplicasExact();
    }

    private CompletableFuture<List<Integer>> pollSplit(SplitMethods.SplitRequest request) {
        return ClusterOperations.splitPartition(operator.view, request, () -> {})
                .handle((progress, error) -> {
                    if (error != null
                            && !((StratagraphException) Futures.unwrap(error))
                                    .getCode()
                                    .isTransient()) {
                        return CompletableFuture.<List<Integer>>failedFuture(error);
                    }
                    if (error == null) {
                        messages.add(progress.message());
                    }
                    return error == null && progress.done()
                            ? CompletableFuture.completedFuture(progress.targets())
                            : operator.getLoop().delay(POLL_NANOS).thenCompose(_ -> pollSplit(request));
                })
                .thenCompose(result -> result);
    }
}
