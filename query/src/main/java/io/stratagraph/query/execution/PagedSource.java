package io.stratagraph.query.execution;

import io.stratagraph.query.plan.value.Values;
import io.stratagraph.transaction.read.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The results of an ordered search by index, or a list of edges that storage keeps sorted.
 *
 * @param <T> a record or an edge
 */
final class PagedSource<T> implements OrderedSource {
    private final IntFunction<CompletableFuture<Page<T>>> opener;
    private final Function<T, List<?>> keyValues;
    private final Function<List<T>, List<Object>> converter;
    private boolean ordersTies;
    private @Nullable Page<T> page;
    private int position;
    private int requestedCount;

    /** {@code opener} reads a first page of about the given size, and {@code converter} may drop items. */
    PagedSource(
            IntFunction<CompletableFuture<Page<T>>> opener,
            Function<T, List<?>> keyValues,
            Function<List<T>, List<Object>> converter,
            boolean ordersTies) {
        this.opener = opener;
        this.keyValues = keyValues;
        this.converter = converter;
        this.ordersTies = ordersTies;
    }

    /** Returns the argument of the current {@link #readChunk}. */
    int getRequestedCount() {
        return requestedCount;
    }

    @Override
    public boolean ordersTies() {
        return ordersTies;
    }

    @Override
    public CompletableFuture<Chunk> readChunk(int count) {
        requestedCount = count;
        if (page != null && position < page.items().size()) {
            return CompletableFuture.completedFuture(takeItems(page, count));
        }
        return (page == null ? opener.apply(count) : page.readNext()).thenApply(next -> {
            page = next;
            position = 0;
            return takeItems(next, count);
        });
    }

    private Chunk takeItems(Page<T> current, int count) {
        List<T> items =
                current.items().subList(position, Math.min(current.items().size(), position + count));
        position += items.size();
        Object lastValue = Values.ABSENT;
        for (T item : items) {
            List<?> values = keyValues.apply(item);
            // An index lists a vertex with several values no later than its position in the sort.
            ordersTies &= values.size() == 1;
            lastValue = values.size() == 1 ? values.getFirst() : lastValue;
        }
        return new Chunk(
                converter.apply(items),
                lastValue,
                ordersTies,
                position == current.items().size() && !current.hasNext());
    }
}
