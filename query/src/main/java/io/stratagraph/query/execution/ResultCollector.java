package io.stratagraph.query.execution;

import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.transaction.GraphTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a plan with few results as a part of another query. */
public final class ResultCollector implements ResultSink {
    private final List<@Nullable Object> collected = new ArrayList<>();

    private ResultCollector() {}

    /** Returns the results of {@code plan}, whose elements have no properties. Must be called on {@code loop}. */
    public static CompletableFuture<List<@Nullable Object>> collectResults(
            QueryPlan plan, GraphTransaction transaction, EventLoop loop) {
        ResultCollector collector = new ResultCollector();
        return QueryDriver.start(plan, transaction, loop, transaction.getContext(), collector)
                .thenApply(_ -> collector.collected);
    }

    @Override
    public boolean acceptsBulk() {
        return false;
    }

    @Override
    public boolean materializesProperties() {
        return false;
    }

    @Override
    public CompletableFuture<Void> offerResults(List<@Nullable Object> results, boolean last) {
        collected.addAll(results);
        return CompletableFuture.completedFuture(null);
    }
}
