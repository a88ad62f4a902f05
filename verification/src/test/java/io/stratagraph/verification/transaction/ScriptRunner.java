package io.stratagraph.verification.transaction;

import io.stratagraph.front.plan.QueryPlan;
import io.stratagraph.front.query.Query;
import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs Gremlin scripts on the fast path of a simulated cluster, in which {@code card.value} is a unique long. */
final class ScriptRunner {
    record Outcome(List<Object> results, long roundTripCount, long keyReadCount) {}

    final Simulation simulation;
    final Front front;

    /** Adds cards whose ids and values are 0 to {@code vertexCount - 1}. */
    ScriptRunner(int vertexCount) {
        IndexCluster cluster = new IndexCluster(1, 3, 1);
        simulation = cluster.simulation;
        front = cluster.addFront(false);
        front.applySchema(Front.createIndex(Front.KEY, IndexType.LONG, true));
        front.addVertices(vertexCount, id -> id);
    }

    /** Returns a {@code paid} edge whose {@code time} and local id are {@code time}. */
    static EdgeRecord createEdge(long source, long target, long time) {
        EdgeKey key = new EdgeKey(ElementId.of(source), "paid", ElementId.of(target), ElementId.of(time), false);
        return new EdgeRecord(key, Map.of("time", time));
    }

    Outcome runScript(String script) {
        return Query.fromScript(script, Map.of()).isMutating()
                ? simulation.await(front.startTransaction(transaction -> startScript(transaction, script)))
                : front.read(transaction -> startScript(transaction, script));
    }

    CompletableFuture<Outcome> startScript(GraphTransaction transaction, String script) {
        return QueryPlan.tryCompile(Query.fromScript(script, Map.of()).getPlainTraversal(), true)
                .execute(transaction, simulation.getRandom())
                .thenApply(results -> new Outcome(
                        results,
                        transaction.getCounters().getRoundTripCount(),
                        transaction.getCounters().getKeyReadCount()));
    }

    void commitWrites(Consumer<GraphTransaction> body) {
        simulation.await(front.startTransaction(transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(null);
        }));
    }
}
