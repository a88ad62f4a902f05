package io.stratagraph.query.execution;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Completes the first edges of a list in the order of one key, for a sort that breaks ties by further keys.
 *
 * <p>The list has one edge more than the sort uses. If the last two differ in the key, no unread edge can be among the
 * results. Otherwise all edges with the last value are read too.
 */
final class TiedEdges {
    private final String key;
    private final int limit;
    private final Function<@Nullable PropertyFilter, CompletableFuture<Page<Object>>> reader;
    private final List<Object> edges = new ArrayList<>();

    private TiedEdges(
            String key, int limit, Function<@Nullable PropertyFilter, CompletableFuture<Page<Object>>> reader) {
        this.key = key;
        this.limit = limit;
        this.reader = reader;
    }

    /**
     * Returns the pages from {@code firstPage} on, followed by the missing ties.
     *
     * @param limit the limit with which the list was read; at least 2
     * @param reader reads the whole list in any order, with a further filter unless that is null
     */
    static Page<Object> appendTies(
            Page<Object> firstPage,
            String key,
            int limit,
            Function<@Nullable PropertyFilter, CompletableFuture<Page<Object>>> reader) {
        return !firstPage.hasNext() && firstPage.items().size() < limit
                ? firstPage
                : new TiedEdges(key, limit, reader).visitPage(firstPage);
    }

    private Page<Object> visitPage(Page<Object> page) {
        edges.addAll(page.items());
        if (edges.size() > limit) {
            // The reader has ignored the order and the limit.
            return page;
        }
        if (page.hasNext()) {
            return new Page<>(page.items(), () -> page.readNext().thenApply(this::visitPage));
        }
        boolean isComplete =
                edges.size() < limit || GremlinValues.compareForOrder(getValue(limit - 2), getValue(limit - 1)) != 0;
        return isComplete ? page : new Page<>(page.items(), this::readTies);
    }

    private CompletableFuture<Page<Object>> readTies() {
        Object value = getValue(limit - 1);
        Set<Object> emitted = new HashSet<>(edges);
        // NaN ties with itself in a sort, but is not equal to itself.
        PropertyFilter filter = GremlinValues.areEqual(value, value) ? PropertyFilters.tryTranslate(key, value) : null;
        return reader.apply(filter)
                .thenApply(page -> page.mapPages(ties ->
                        ties.stream().filter(edge -> !emitted.contains(edge)).toList()));
    }

    private @Nullable Object getValue(int index) {
        return ((EdgeValue) edges.get(index)).getRecord().properties().get(key);
    }
}
