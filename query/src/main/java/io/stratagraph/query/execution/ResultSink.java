package io.stratagraph.query.execution;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the results of one attempt of a query, on its event loop. */
public interface ResultSink {
    /** Returns whether a repeated result may be one {@code Traverser} with a bulk. */
    boolean acceptsBulk();

    /** Returns whether elements carry their properties, or only their ids and labels. */
    boolean materializesProperties();

    /**
     * Takes detached results. Exactly one call is the {@code last}, and only that one may be empty. The query suspends
     * until the future completes.
     */
    CompletableFuture<Void> offerResults(List<@Nullable Object> results, boolean last);
}
