package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode.EndCondition;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.EdgeTest;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves from vertices to their edges with known other vertices, and reads only the edges of those pairs. Later steps still test each edge,
 * so a row with too many pairs, or with unknown ones, gets its whole lists.
 */
final class PairSeekStep implements WindowOperator.Step {
    /** A short list costs about as much as one pair, so only a small window has many pairs per row. */
    private static final int MAX_PAIR_COUNT_PER_ROW = 2;

    private static final int MAX_PAIR_COUNT_PER_WINDOW = 256;

    /** Each other end takes a read of its own. With more of them, a read-only window seeks only in the lists that exceed one page. */
    private static final int MAX_END_COUNT = 16;

    private interface RowEnds {
        /** See {@link PairSeekStep#findEnds}. */
        @Nullable
        Set<ElementId> findEnds(int row);
    }

    private final Scope scope;
    private final Expand node;
    private final ExpandStep wholeLists;
    private final AdjacencyReader adjacency;
    private final EdgeTest laterFilters;
    private int maxWindowSize = TraverserBatch.MAX_SIZE;

    /** After a window with many ends, later ones evaluate their ends only once a list exceeds a page. */
    private boolean hadManyEnds;

    PairSeekStep(Scope scope, Expand node) {
        this.scope = scope;
        this.node = node;
        this.wholeLists = new ExpandStep(scope, node, false);
        this.adjacency = scope.context.graph.getAdjacency();
        this.laterFilters = scope.context.findLaterFilters(node);
    }

    /** Returns whether each end condition of {@code node} names its vertices, or the values of a unique index. */
    static boolean canSeek(Scope scope, Expand node) {
        for (EndCondition condition : node.endConditions()) {
            if (needsSearch(condition) && !planSearch(scope, condition).usesClaims()) {
                return false;
            }
        }
        return !node.endConditions().isEmpty();
    }

    private static boolean needsSearch(EndCondition condition) {
        return condition.operand().isEmpty() && condition.filter().ids() == null;
    }

    private static VertexSearch planSearch(Scope scope, EndCondition condition) {
        ElementFilter filter = condition.filter();
        List<PropertyFilter> filters = filter.filters().stream()
                .filter(property -> property.predicates().stream()
                        .noneMatch(predicate -> predicate.operand() instanceof Collection<?> members
                                && members.size() > MAX_PAIR_COUNT_PER_WINDOW))
                .toList();
        return scope.context
                .transaction
                .getReader()
                .planSearch(new VertexQuery(filter.labels(), filters, true, List.of()));
    }

    @Override
    public int getFirstWindowSize(long rowCount) {
        return wholeLists.getFirstWindowSize(rowCount);
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return Math.min(maxWindowSize, wholeLists.getMaxWindowSize(isDemandBounded));
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        List<ElementId> ids = window.findVertexIds();
        if (ids == null) {
            return wholeLists.openWindow(window);
        }
        if (hadManyEnds && limitsEnds(window)) {
            return openShortLists(window, ids, null);
        }
        return continueWithEnds(window, endsOfRow -> openLists(window, ids, endsOfRow));
    }

    private boolean limitsEnds(TraverserBatch window) {
        return scope.context.transaction.isReadOnly() && window.size() > MAX_END_COUNT;
    }

    private Operator continueWithEnds(TraverserBatch window, Function<RowEnds, Operator> continuation) {
        LookupOperands operands = new LookupOperands(
                scope, node.endConditions().stream().map(EndCondition::operand).toList(), window);
        CompletableFuture<List<Optional<Set<ElementId>>>> fixedEnds = scope.context.watchFuture(Futures.collectAll(
                node.endConditions().stream().map(this::findFixedEnds).toList()));
        return Operator.defer(_ -> operands.poll() && fixedEnds.isDone()
                ? continuation.apply(row -> findEnds(window, row, operands, fixedEnds.join()))
                : null);
    }

    private Operator openLists(TraverserBatch window, List<ElementId> ids, RowEnds endsOfRow) {
        boolean limitsEnds = limitsEnds(window);
        List<@Nullable Set<ElementId>> ends = new ArrayList<>();
        Set<ElementId> distinctEnds = new HashSet<>();
        for (int row = 0; row < window.size(); row++) {
            Set<ElementId> rowEnds = endsOfRow.findEnds(row);
            ends.add(rowEnds);
            if (limitsEnds && rowEnds != null && distinctEnds.addAll(rowEnds) && distinctEnds.size() > MAX_END_COUNT) {
                hadManyEnds = true;
                return openShortLists(window, ids, endsOfRow);
            }
        }
        return ends.stream().allMatch(Objects::isNull)
                ? wholeLists.openWindow(window)
                : emitLists(
                        window,
                        scope.context.transaction.getCounters().countAsOneRoundTrip(() -> readLists(window, ends)));
    }

    private Operator emitLists(TraverserBatch window, CompletableFuture<List<Page<Object>>> lists) {
        return new PageOperator(
                scope,
                window,
                lists,
                itemCount -> maxWindowSize = ExpandStep.chooseWindowSize(window.size(), itemCount));
    }

    private CompletableFuture<Optional<Set<ElementId>>> findFixedEnds(EndCondition condition) {
        Set<Object> ids = condition.filter().ids();
        return needsSearch(condition)
                ? scope.context
                        .transaction
                        .getReader()
                        .findOwnerIds(planSearch(scope, condition))
                        .thenApply(Optional::of)
                : CompletableFuture.completedFuture(Optional.ofNullable(
                        ids == null || ids.size() > MAX_PAIR_COUNT_PER_WINDOW ? null : LookupOperands.convertIds(ids)));
    }

    /** Returns the vertices whose edges with the vertex at {@code row} may pass, or null if the row needs its whole lists. */
    private @Nullable Set<ElementId> findEnds(
            TraverserBatch window, int row, LookupOperands operands, List<Optional<Set<ElementId>>> fixedEnds) {
        int maxCount = Math.max(MAX_PAIR_COUNT_PER_ROW, MAX_PAIR_COUNT_PER_WINDOW / window.size());
        Set<ElementId> ends = new LinkedHashSet<>();
        for (int index = 0; index < fixedEnds.size(); index++) {
            Collection<?> values = operands.findValues(index, row);
            Set<ElementId> ids = values == null
                    ? fixedEnds.get(index).orElse(null)
                    : values.size() > maxCount ? null : LookupOperands.convertIds(values);
            if (ids == null
                    || ids.size() > maxCount
                    || (node.endConditions().get(index).acceptsEitherEnd() && ids.contains(window.findVertexId(row)))) {
                return null;
            }
            ends.addAll(ids);
        }
        return ends;
    }

    /** Emits all edges of each list that fits in a page, and seeks in the others. {@code knownEnds} is null if they have not been evaluated. */
    private Operator openShortLists(TraverserBatch window, List<ElementId> ids, @Nullable RowEnds knownEnds) {
        CompletableFuture<List<List<Page<Object>>>> read = Futures.collectAll(node.queries().stream()
                .map(query -> readPages(ids, query, null))
                .toList());
        return scope.context.continueAfter(read, pagesByDirection -> {
            Function<RowEnds, Operator> emitter = endsOfRow -> emitLists(
                    window, CompletableFuture.completedFuture(replaceLongLists(ids, pagesByDirection, endsOfRow)));
            if (knownEnds != null) {
                return emitter.apply(knownEnds);
            }
            hadManyEnds =
                    pagesByDirection.stream().allMatch(pages -> pages.stream().noneMatch(Page::hasNext));
            return hadManyEnds ? emitter.apply(_ -> null) : continueWithEnds(window, emitter);
        });
    }

    private List<Page<Object>> replaceLongLists(
            List<ElementId> ids, List<List<Page<Object>>> pagesByDirection, RowEnds endsOfRow) {
        List<Page<Object>> lists = new ArrayList<>(ids.size() * pagesByDirection.size());
        for (int row = 0; row < ids.size(); row++) {
            for (int direction = 0; direction < pagesByDirection.size(); direction++) {
                Page<Object> page = pagesByDirection.get(direction).get(row);
                Set<ElementId> rowEnds = page.hasNext() ? endsOfRow.findEnds(row) : null;
                lists.add(
                        rowEnds == null
                                ? page
                                : deferPairs(ids.get(row), node.queries().get(direction), rowEnds));
            }
        }
        return lists;
    }

    private Page<Object> deferPairs(ElementId id, AdjacencyQuery query, Set<ElementId> ends) {
        return new Page<>(
                List.of(),
                () -> Futures.collectAll(ends.stream()
                                .map(end -> readPages(List.of(id), query, end).thenApply(List::getFirst))
                                .toList())
                        .thenApply(Page::concatenate));
    }

    /** Returns one list per row and direction. The rows with one other end share a read. */
    private CompletableFuture<List<Page<Object>>> readLists(
            TraverserBatch window, List<@Nullable Set<ElementId>> ends) {
        Map<@Nullable ElementId, List<Integer>> rowsByEnd = new LinkedHashMap<>();
        for (int row = 0; row < ends.size(); row++) {
            Set<ElementId> rowEnds = ends.get(row);
            for (ElementId end : rowEnds == null ? Collections.<@Nullable ElementId>singleton(null) : rowEnds) {
                rowsByEnd.computeIfAbsent(end, _ -> new ArrayList<>()).add(row);
            }
        }
        int directionCount = node.queries().size();
        List<Integer> listIndexes = new ArrayList<>();
        List<CompletableFuture<List<Page<Object>>>> reads = new ArrayList<>();
        rowsByEnd.forEach((end, rows) -> {
            for (int direction = 0; direction < directionCount; direction++) {
                for (int row : rows) {
                    listIndexes.add(row * directionCount + direction);
                }
                reads.add(readPages(
                        rows.stream()
                                .map(row -> Objects.requireNonNull(window.findVertexId(row)))
                                .toList(),
                        node.queries().get(direction),
                        end));
            }
        });
        return Futures.collectAll(reads).thenApply(results -> {
            List<List<Page<Object>>> parts = Stream.<List<Page<Object>>>generate(() -> new ArrayList<>(1))
                    .limit((long) directionCount * window.size())
                    .toList();
            Iterator<Integer> indexes = listIndexes.iterator();
            results.forEach(
                    pages -> pages.forEach(page -> parts.get(indexes.next()).add(page)));
            return parts.stream()
                    .map(pages -> pages.size() == 1 ? pages.getFirst() : Page.concatenate(pages))
                    .toList();
        });
    }

    private CompletableFuture<List<Page<Object>>> readPages(
            List<ElementId> ids, AdjacencyQuery query, @Nullable ElementId end) {
        AdjacencyQuery pairQuery = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                end,
                query.filters(),
                null,
                query.limit(),
                query.output(),
                query.propertyKeys());
        // A write transaction caches pairs itself.
        return laterFilters.equals(EdgeTest.NONE) && (end == null || scope.context.transaction.isReadOnly())
                ? adjacency.readFirstPages(ids, pairQuery)
                : adjacency.readCandidates(ids, pairQuery, laterFilters);
    }
}
