package io.stratagraph.query.fallback.structure;

import io.stratagraph.transaction.read.Page;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a list. A page that no iterator or cache refers to is garbage, so a scan streams.
 *
 * <p>A cached first page links to as many later pages as its cache has room for, and all iterators share those. Each
 * iterator reads the rest for itself, so that a supernode's list is never held whole.
 */
final class CachedPage<T> {
    /** Converts an item, whose vertex is at {@code index} in {@code prefetch group}. */
    interface ItemMapper<T, R> {
        R map(T item, PrefetchGroup prefetchGroup, int index);
    }

    private final TransactionGraph graph;
    private final Page<T> page;
    private final BiConsumer<PrefetchGroup, T> addMembers;
    private final IntPredicate tryReserveItems;
    private final PrefetchGroup prefetchGroup;
    private final int firstIndex;
    private final int membersPerItem;
    private final long byteCount;
    private @Nullable CachedPage<T> successor;

    /**
     * Wraps {@code page}, whose vertices {@code addMembers} appends to {@code prefetch group}.
     *
     * @param tryReserveItems returns whether a later page with that many items may be kept
     */
    CachedPage(
            TransactionGraph graph,
            Page<T> page,
            BiConsumer<PrefetchGroup, T> addMembers,
            IntPredicate tryReserveItems,
            PrefetchGroup prefetchGroup) {
        this.tryReserveItems = tryReserveItems;
        this.graph = graph;
        this.page = page;
        this.addMembers = addMembers;
        this.prefetchGroup = prefetchGroup;
        this.firstIndex = prefetchGroup.size();
        graph.getBudget().charge(page.items().size());
        this.byteCount = graph.getBudget().chargeRecords(page.items());
        page.items().forEach(item -> addMembers.accept(prefetchGroup, item));
        this.membersPerItem =
                (prefetchGroup.size() - firstIndex) / Math.max(1, page.items().size());
    }

    /** Wraps a page that is iterated once. */
    static <T> CachedPage<T> create(TransactionGraph graph, Page<T> page, BiConsumer<PrefetchGroup, T> addMembers) {
        return new CachedPage<>(graph, page, addMembers, _ -> false, new PrefetchGroup());
    }

    List<T> getItems() {
        return page.items();
    }

    boolean isEmpty() {
        return page.items().isEmpty();
    }

    <R> Iterator<R> iterate(ItemMapper<T, R> mapper) {
        return iterate(mapper, _ -> {});
    }

    /** Like the other overload, and passes the estimated bytes of each page to {@code onPage} before its first item. */
    <R> Iterator<R> iterate(ItemMapper<T, R> mapper, LongConsumer onPage) {
        return new PageIterator<>(this, mapper, onPage);
    }

    private CachedPage<T> getSuccessor() {
        if (successor == null) {
            Page<T> next = graph.getBridge().read(_ -> page.readNext());
            if (!tryReserveItems.test(next.items().size())) {
                return create(graph, next, addMembers);
            }
            successor = new CachedPage<>(graph, next, addMembers, tryReserveItems, new PrefetchGroup());
        }
        return successor;
    }

    private static final class PageIterator<T, R> implements Iterator<R> {
        private final ItemMapper<T, R> mapper;
        private final LongConsumer onPage;
        private CachedPage<T> current;
        private int index;

        PageIterator(CachedPage<T> first, ItemMapper<T, R> mapper, LongConsumer onPage) {
            this.onPage = onPage;
            this.current = first;
            this.mapper = mapper;
        }

        @Override
        public boolean hasNext() {
            while (index == current.page.items().size() && current.page.hasNext()) {
                current = current.getSuccessor();
                index = 0;
            }
            return index < current.page.items().size();
        }

        @Override
        public R next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            if (index == 0) {
                onPage.accept(current.byteCount);
            }
            T item = current.page.items().get(index);
            return mapper.map(item, current.prefetchGroup, current.firstIndex + current.membersPerItem * index++);
        }
    }
}
