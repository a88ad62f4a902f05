package io.stratagraph.front.plan;

import io.stratagraph.front.transaction.GraphTransaction;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.Futures;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.jspecify.annotations.Nullable;

/**
 * A traversal compiled for the fast path. Compiling costs less than a look-up by shape would, so plans are not cached.
 * A plan keeps no state between runs and can be run once per transaction attempt.
 */
public final class QueryPlan {
    private final Pipeline pipeline;
    private final boolean tracksPaths;
    private final boolean withProperties;

    /** The vertices that a write reads in one batch, so that its steps do not each wait for a round trip. */
    private final List<ElementId> prefetchedIds;

    /** Whether the first step reads prefetched vertices. If not, it runs in parallel with the prefetch. */
    private final boolean waitsForPrefetch;

    private QueryPlan(Bytecode bytecode, boolean withProperties) {
        TraversalCompiler compiler = new TraversalCompiler(bytecode);
        this.pipeline = compiler.compileRoot(bytecode, withProperties ? KeyDemand.ALL : KeyDemand.LABEL);
        this.tracksPaths = compiler.tracksPaths();
        this.withProperties = withProperties;
        Bytecode.Instruction start = bytecode.getStepInstructions().getFirst();
        this.waitsForPrefetch = !start.getOperator().equals("mergeV")
                && !(start.getOperator().equals("V") && start.getArguments().length == 0);
        List<ElementId> ids =
                compiler.isMutating() ? List.copyOf(new LinkedHashSet<>(compiler.getLiteralIds())) : List.of();
        this.prefetchedIds = waitsForPrefetch && ids.size() == 1 ? List.of() : ids;
    }

    /**
     * Returns the plan for normalized {@code bytecode}, or null if the query has to run on the general path.
     *
     * @param withProperties whether elements in the result carry their properties
     */
    public static @Nullable QueryPlan tryCompile(Bytecode bytecode, boolean withProperties) {
        try {
            return new QueryPlan(bytecode, withProperties);
        } catch (DeclinedException e) {
            return null;
        }
    }

    /**
     * Returns whether a run failed because the plan met data that it does not handle. The transaction must then be
     * discarded, and the query run on the general path.
     */
    public static boolean isDeclined(Throwable error) {
        return Futures.unwrap(error) instanceof DeclinedException;
    }

    /** Runs the plan in {@code transaction}, on its event loop, and returns all results. */
    public CompletableFuture<List<Object>> execute(GraphTransaction transaction, RandomGenerator random) {
        QueryContext context = new QueryContext(transaction, random, tracksPaths);
        if (prefetchedIds.isEmpty()) {
            return Futures.callSafely(() -> runPipeline(context));
        }
        CompletableFuture<?> prefetched =
                transaction.getPrefetchReader().readVertices(prefetchedIds, VertexQuery.LABEL);
        return waitsForPrefetch
                ? prefetched.thenCompose(records -> runPipeline(context))
                : Futures.callSafely(() -> runPipeline(context));
    }

    private CompletableFuture<List<Object>> runPipeline(QueryContext context) {
        return pipeline.evaluateGroups(context, List.of(context.createStartRow(0)), 1, Operator.UNBOUNDED)
                .thenCompose(rows -> Results.convertRows(context, rows, withProperties));
    }
}
