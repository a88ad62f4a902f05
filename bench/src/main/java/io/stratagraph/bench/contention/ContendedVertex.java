package io.stratagraph.bench.contention;

import io.stratagraph.bench.check.Answers;
import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import io.stratagraph.bench.report.Latencies;
import io.stratagraph.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversal;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;

/** A new vertex with a numeric property, the outcomes of the writes to it, and the wrong answers about it. Thread-safe. */
final class ContendedVertex {
    static final String VALUE_KEY = "value";

    private static final int MAX_WRONG_ANSWER_COUNT = 10;

    private final StockSender sender;
    private final Object id;
    private final AtomicLong acknowledgedCount = new AtomicLong();
    /** The writes that were sent and not rejected. */
    private final AtomicLong possibleCount = new AtomicLong();

    private final List<String> wrongAnswers = new ArrayList<>();

    ContendedVertex(StockSender sender, long initialValue) {
        this.sender = sender;
        this.id = sender.execute(
                        0,
                        EmptyGraph.instance()
                                .traversal()
                                .addV("benchmark_hot_key")
                                .property(VALUE_KEY, initialValue)
                                .id())
                .getFirst();
    }

    Object getId() {
        return id;
    }

    GraphTraversal<Vertex, Vertex> startTraversal() {
        return EmptyGraph.instance().traversal().V(id);
    }

    /** Sends a traversal that returns one number. The future fails for any other result, which is also reported. */
    CompletableFuture<Long> sendRead(int index, Traversal<?, ?> traversal) {
        return sender.send(index, traversal).thenApply(this::toNumber);
    }

    CompletableFuture<Long> sendWrite(int index, Traversal<?, ?> traversal) {
        possibleCount.incrementAndGet();
        return sender.send(index, traversal)
                .whenComplete((_, error) -> {
                    if (error == null) {
                        acknowledgedCount.incrementAndGet();
                    } else if (error instanceof RequestFailure failure
                            && failure.getCode() != ErrorCode.UNKNOWN_OUTCOME) {
                        possibleCount.decrementAndGet();
                    }
                })
                .thenApply(this::toNumber);
    }

    private long toNumber(List<Object> results) {
        if (results.size() != 1 || !(results.getFirst() instanceof Long)) {
            reportWrongAnswer("expected one Long, got " + results);
        }
        return Answers.getSingleLong(results);
    }

    /** Checks that {@code traversal} returns the number of applied writes. */
    void checkWriteCount(Traversal<?, ?> traversal) {
        long minCount = acknowledgedCount.get();
        long count = toNumber(sender.executeWithFailover(0, traversal));
        if (count < minCount || count > possibleCount.get()) {
            reportWrongAnswer(
                    "%d writes were applied, expected %d to %d".formatted(count, minCount, possibleCount.get()));
        }
    }

    synchronized void reportWrongAnswer(String description) {
        if (wrongAnswers.size() < MAX_WRONG_ANSWER_COUNT) {
            wrongAnswers.add(description);
        }
    }

    /** Call it after the last write has completed or timed out. */
    synchronized ContentionReport createReport(Map<String, Latencies.Summary> operations) {
        return new ContentionReport(
                operations, possibleCount.get() - acknowledgedCount.get(), List.copyOf(wrongAnswers));
    }
}
