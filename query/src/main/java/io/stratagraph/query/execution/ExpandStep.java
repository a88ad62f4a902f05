package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.NumberSummary;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.PlanNode.Bound;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Bulks;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.EdgeTest;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/** Moves from vertices to their edges or neighbors, with one round trip for the first pages of a window. */
final class ExpandStep implements WindowOperator.Step {
    static final int MIN_WINDOW_SIZE = 16;
    private static final int FIRST_WINDOW_SIZE = 256;
    private static final int MAX_WINDOW_SIZE = TraverserBatch.MAX_SIZE;
    /** Windows shrink among supernodes, so that their first pages have about this many items in total. */
    private static final int TARGET_ITEM_COUNT = 32_768;

    private final Scope scope;
    private final Expand node;
    private final AdjacencyReader adjacency;
    private final boolean hasDistinctInput;
    private final EdgeTest laterFilters;
    private int maxWindowSize = MAX_WINDOW_SIZE;

    /** {@code hasDistinctInput} says that no vertex occurs twice, so that the lists need no cache. */
    ExpandStep(Scope scope, Expand node, boolean hasDistinctInput) {
        this.hasDistinctInput = hasDistinctInput;
        this.scope = scope;
        this.node = node;
        this.adjacency = scope.context.graph.getAdjacency();
        this.laterFilters = scope.context.findLaterFilters(node);
    }

    @Override
    public int getFirstWindowSize(long rowCount) {
        int maxItemCount = node.getQuery().output() == Output.COUNT
                ? 1
                : Math.max(1, node.getQuery().limit());
        return Math.clamp(
                rowCount,
                MIN_WINDOW_SIZE,
                Math.clamp(TARGET_ITEM_COUNT / maxItemCount, FIRST_WINDOW_SIZE, MAX_WINDOW_SIZE));
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return maxWindowSize;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        List<ElementId> ids = window.findVertexIds();
        if (ids == null) {
            throw new EvaluationException("out(), in(), both() and their forms for edges take only vertices");
        }
        String summarizedKey = node.getQuery().getSummarizedKey();
        if (summarizedKey != null) {
            return openLists(window, query -> readSummaries(window, ids, query, summarizedKey));
        }
        if (node.getQuery().output() == Output.COUNT) {
            return countEdges(window, ids);
        }
        Bound bound = node.bound();
        if (bound == null) {
            return openLists(
                    window,
                    query -> addTies(
                            ids,
                            query,
                            hasDistinctInput || registersFilters()
                                    ? readUncached(ids, query)
                                    : adjacency.readFirstPages(ids, query)));
        }
        OperandColumn operands = new OperandColumn(scope, bound.operand(), window);
        return Operator.defer(
                _ -> operands.poll() ? openLists(window, query -> readBounded(ids, query, bound, operands)) : null);
    }

    /** Other steps must then register their own read of a list, so it is not cached. */
    private boolean registersFilters() {
        return !laterFilters.equals(EdgeTest.NONE);
    }

    private CompletableFuture<List<Page<Object>>> readUncached(List<ElementId> ids, AdjacencyQuery query) {
        return registersFilters()
                ? adjacency.readCandidates(ids, query, laterFilters)
                : adjacency.readUncached(ids, query);
    }

    private Operator openLists(
            TraverserBatch window, Function<AdjacencyQuery, CompletableFuture<List<Page<Object>>>> read) {
        CompletableFuture<List<Page<Object>>> first = read.apply(node.getQuery());
        if (node.queries().size() == 1) {
            return first.isDone() && !first.isCompletedExceptionally()
                    ? moveRows(window, first.join(), null)
                    : scope.context.continueAfter(first, pages -> moveRows(window, pages, null));
        }
        return scope.context.continueAfter(
                first.thenCombine(read.apply(node.queries().getLast()), List::of),
                pages -> moveRows(window, pages.getFirst(), pages.getLast()));
    }

    /** {@code secondPages} are those of the second direction, if the step has one. */
    private Operator moveRows(
            TraverserBatch window, List<Page<Object>> firstPages, @Nullable List<Page<Object>> secondPages) {
        NeighborOperator moves = NeighborOperator.tryCreate(scope, window, firstPages, secondPages);
        if (moves != null) {
            maxWindowSize = chooseWindowSize(window.size(), moves.getRemainingCount());
            return moves;
        }
        List<Page<Object>> pages = secondPages == null ? firstPages : new ArrayList<>(2 * firstPages.size());
        for (int index = 0; secondPages != null && index < firstPages.size(); index++) {
            pages.add(firstPages.get(index));
            pages.add(secondPages.get(index));
        }
        return new PageOperator(
                scope,
                window,
                CompletableFuture.completedFuture(pages),
                itemCount -> maxWindowSize = chooseWindowSize(window.size(), itemCount));
    }

    /** Returns the largest window after one of {@code rowCount} rows whose lists had about {@code itemCount} items. */
    static int chooseWindowSize(int rowCount, long itemCount) {
        return Math.clamp((long) rowCount * TARGET_ITEM_COUNT / (itemCount + 1), MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
    }

    private Operator countEdges(TraverserBatch window, List<ElementId> ids) {
        if (ids.size() > 1 && node.getQuery().limit() > TARGET_ITEM_COUNT) {
            // A count visits the whole list of a supernode, so even a few repeated vertices are costly.
            adjacency.enableCache();
        }
        List<CompletableFuture<List<Page<Object>>>> reads = new ArrayList<>(2);
        node.queries().forEach(query -> reads.add(adjacency.readFirstPages(ids, query)));
        return scope.context.emitAfter(Futures.collectAll(reads), countsByQuery -> {
            TraverserBatch output = new TraverserBatch(window.size());
            for (int index = 0; index < window.size(); index++) {
                long degree = 0;
                for (List<Page<Object>> counts : countsByQuery) {
                    degree += (Long) counts.get(index).items().getFirst();
                }
                if (degree > 0) {
                    output.addCopy(
                            window,
                            index,
                            window.getInvocation(index),
                            Bulks.multiplyBulks(window.getBulk(index), degree));
                }
            }
            return output;
        });
    }

    /** Returns a summary per list, or the values of {@code key} where one cannot stand for them. */
    private CompletableFuture<List<Page<Object>>> readSummaries(
            TraverserBatch window, List<ElementId> ids, AdjacencyQuery query, String key) {
        AdjacencyQuery edgeQuery = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                query.filters(),
                query.order(),
                query.limit(),
                Output.EDGES,
                List.of(key));
        return adjacency.readFirstPages(ids, query).thenCompose(summaries -> {
            List<Page<Object>> pages = new ArrayList<>(summaries);
            List<Integer> unsummarizedRows = new ArrayList<>(0);
            for (int index = 0; index < pages.size(); index++) {
                NumberSummary summary = (NumberSummary) pages.get(index).items().getFirst();
                if (summary.isUniform() && summary.getMin() == null) {
                    pages.set(index, Page.ofLast(List.of()));
                } else if (!summary.isUniform() || window.getBulk(index) > 1) {
                    unsummarizedRows.add(index);
                }
            }
            if (unsummarizedRows.isEmpty()) {
                return CompletableFuture.completedFuture(pages);
            }
            return scope.context
                    .transaction
                    .getReader()
                    .readEdges(unsummarizedRows.stream().map(ids::get).toList(), edgeQuery)
                    .thenApply(lists -> {
                        for (int index = 0; index < lists.size(); index++) {
                            pages.set(
                                    unsummarizedRows.get(index),
                                    lists.get(index).mapPages(edges -> getValues(edges, key)));
                        }
                        return pages;
                    });
        });
    }

    private static List<Object> getValues(List<EdgeRecord> edges, String key) {
        return edges.stream()
                .map(edge -> edge.properties().get(key))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Reads each list with the bound of its own row. Without a usable bound it reads all edges, and the later steps decide. */
    private CompletableFuture<List<Page<Object>>> readBounded(
            List<ElementId> ids, AdjacencyQuery query, Bound bound, OperandColumn operands) {
        Map<@Nullable PropertyFilter, List<Integer>> rowsByFilter = new LinkedHashMap<>();
        for (int index = 0; index < ids.size(); index++) {
            Object operand = operands.getValue(index);
            PropertyFilter filter = operand instanceof Collection
                    ? null
                    : PropertyFilters.tryTranslate(bound.key(), new P<>(bound.comparison(), operand));
            rowsByFilter.computeIfAbsent(filter, _ -> new ArrayList<>()).add(index);
        }
        List<Page<Object>> pages = new ArrayList<>(Collections.nCopies(ids.size(), Page.ofLast(List.of())));
        List<CompletableFuture<Void>> reads = new ArrayList<>(rowsByFilter.size());
        rowsByFilter.forEach((filter, rows) -> {
            AdjacencyQuery bounded = filter == null
                    ? deriveQuery(query, null, null, AdjacencyQuery.NO_LIMIT)
                    : deriveQuery(query, filter, query.order(), query.limit());
            List<ElementId> rowIds = rows.stream().map(ids::get).toList();
            reads.add(addTies(rowIds, bounded, readUncached(rowIds, bounded)).thenAccept(loaded -> {
                for (int index = 0; index < rows.size(); index++) {
                    pages.set(rows.get(index), loaded.get(index));
                }
            }));
        });
        return Futures.collectAll(reads).thenApply(_ -> pages);
    }

    private CompletableFuture<List<Page<Object>>> addTies(
            List<ElementId> ids, AdjacencyQuery query, CompletableFuture<List<Page<Object>>> firstPages) {
        PropertyOrder order = query.order();
        if (!node.includesTies() || order == null) {
            return firstPages;
        }
        return firstPages.thenApply(pages -> {
            List<Page<Object>> completed = new ArrayList<>(pages.size());
            for (int index = 0; index < pages.size(); index++) {
                ElementId id = ids.get(index);
                completed.add(TiedEdges.appendTies(
                        pages.get(index),
                        order.key(),
                        query.limit(),
                        filter -> readUncached(List.of(id), deriveQuery(query, filter, null, AdjacencyQuery.NO_LIMIT))
                                .thenApply(List::getFirst)));
            }
            return completed;
        });
    }

    private static AdjacencyQuery deriveQuery(
            AdjacencyQuery query, @Nullable PropertyFilter addedFilter, @Nullable PropertyOrder order, int limit) {
        List<PropertyFilter> filters =
                addedFilter == null ? query.filters() : Plans.concatenate(query.filters(), List.of(addedFilter));
        return new AdjacencyQuery(
                query.direction(),
                query.labels(),
                query.neighbor(),
                filters,
                order,
                limit,
                query.output(),
                query.propertyKeys());
    }
}
