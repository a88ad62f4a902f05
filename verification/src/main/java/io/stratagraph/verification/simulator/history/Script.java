package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.execution.QueryDriver;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.compiler.Compilation;
import io.stratagraph.query.plan.compiler.QueryCompiler;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.transaction.GraphTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Gremlin script and its meaning.
 *
 * @param meaning applies the script's writes to a model, and returns its results in order
 * @param writtenVertex a vertex that the script may write, or null if it only reads
 * @param memoryBytes the request's memory limit. A read that exceeds it may be refused
 */
public record Script(
        String text,
        Function<GraphModel, List<?>> meaning,
        @Nullable ElementId writtenVertex,
        long memoryBytes) {
    /** Runs the script on the executor, with a client that waits for {@code thinkTime}. Returns nothing if it was refused for memory. */
    CompletableFuture<Optional<List<@Nullable Object>>> execute(
            GraphTransaction transaction, EventLoop loop, Supplier<CompletableFuture<Void>> thinkTime) {
        if (!(QueryCompiler.compileQuery(Query.fromScript(text, Map.of()), true)
                instanceof Compilation.Planned planned)) {
            throw new IllegalStateException("The executor does not run script=" + text);
        }
        MemoryPool pool = new MemoryPool(memoryBytes);
        RequestContext request = new RequestContext(pool, WorkClass.SHORT_READ, Long.MAX_VALUE);
        CollectingSink sink = new CollectingSink(new ArrayList<>(), thinkTime);
        return QueryDriver.start(planned.plan(), transaction, loop, request, sink)
                .thenApply(_ -> Optional.of(sink.results()))
                .exceptionallyCompose(
                        error -> writtenVertex == null && Futures.unwrap(error).equals(request.getCancellation())
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(error))
                .whenComplete((_, _) -> request.close());
    }
}
