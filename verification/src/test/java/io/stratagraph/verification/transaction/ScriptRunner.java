package io.stratagraph.verification.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.query.execution.QueryDriver;
import io.stratagraph.query.execution.ResultSink;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.simulation.Simulation;
import io.stratagraph.transaction.GraphTransaction;
import io.stratagraph.verification.index.Front;
import io.stratagraph.verification.index.IndexCluster;
import io.stratagraph.verification.simulator.history.CollectingSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs Gremlin scripts on the executor, in a simulated cluster, in which {@code card.value} is a unique long. */
public final class ScriptRunner {
    public record Outcome(List<Object> results, long roundTripCount, long keyReadCount) {}

    final Simulation simulation;
    public final Front front;
    final MemoryPool memory = new MemoryPool(32 << 20);
    /** Completes when the client has read a chunk of results. */
    CompletableFuture<Void> clientReady = CompletableFuture.completedFuture(null);
    /** That of the last script. */
    RequestContext request;

    /** Adds cards whose ids and values are 0 to {@code vertexCount - 1}. */
    ScriptRunner(int vertexCount) {
        this(vertexCount, 1);
    }

    public ScriptRunner(int vertexCount, int shardCount) {
        this(vertexCount, new IndexCluster(1, 3, shardCount));
    }

    public ScriptRunner(int vertexCount, IndexCluster cluster) {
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

    public Outcome runScript(String script) {
        return runQuery(Query.fromScript(script, Map.of()));
    }

    public Outcome runQuery(Query query) {
        return query.isMutating()
                ? simulation.await(front.startTransaction(transaction -> startQuery(transaction, query)))
                : front.read(transaction -> startQuery(transaction, query));
    }

    CompletableFuture<Outcome> startScript(GraphTransaction transaction, String script) {
        return startQuery(transaction, Query.fromScript(script, Map.of()));
    }

    public CompletableFuture<Outcome> startQuery(GraphTransaction transaction, Query query) {
        Compilation compilation = QueryCompiler.compileQuery(query, true);
        List<Object> results = new ArrayList<>();
        ResultSink sink = new CollectingSink(results, () -> clientReady);
        request = new RequestContext(memory, WorkClass.SHORT_READ, Long.MAX_VALUE);
        return QueryDriver.start(
                        ((Compilation.Planned) compilation).plan(), transaction, front.getLoop(), request, sink)
                .thenApply(_ -> new Outcome(
                        results,
                        transaction.getCounters().getRoundTripCount(),
                        transaction.getCounters().getKeyReadCount()));
    }

    /** Sets {@code key} on the vertices with an id in [startId, endId). */
    void setProperty(long startId, long endId, String key, LongFunction<Object> valueOfId) {
        commitWrites(transaction -> LongStream.range(startId, endId)
                .forEach(
                        id -> transaction.setProperty(ElementId.of(id), key, Front.toProperties(valueOfId.apply(id)))));
    }

    void commitWrites(Consumer<GraphTransaction> body) {
        simulation.await(front.startTransaction(transaction -> {
            body.accept(transaction);
            return CompletableFuture.completedFuture(null);
        }));
    }
}
