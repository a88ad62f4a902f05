package io.stratagraph.query.fallback;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the results of one attempt of a query, on the query's thread. It may block to apply back-pressure. */
public interface ResultConsumer {
    /** Returns whether a repeated result may be one {@code Traverser} with a bulk. */
    boolean acceptsBulk();

    /** Returns whether elements carry their properties, or only their ids and labels. */
    boolean materializesProperties();

    /** Takes detached results. Exactly one call is the {@code last}, and only that one may be empty. */
    void acceptResults(List<@Nullable Object> results, boolean last);
}
