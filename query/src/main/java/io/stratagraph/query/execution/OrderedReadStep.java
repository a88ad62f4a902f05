package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.CursorConditions;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.OrderedRead;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.ReadOrder;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.transaction.EdgeSearch;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.search.SearchOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link OrderedSource} of an {@link OrderedRead}, and runs an {@link IncrementalSort} of it for each row. */
final class OrderedReadStep implements WindowOperator.Step {
    /** Each row has round trips of its own, so more rows than this read their whole lists together. */
    private static final int MAX_EDGE_LIST_COUNT = 16;

    private final Scope scope;
    private final OrderedRead node;
    private final GraphReader reader;

    /** The conditions on the elements of the source themselves. */
    private final List<PlanNode> filters;

    OrderedReadStep(Scope scope, OrderedRead node) {
        this.scope = scope;
        this.node = node;
        this.reader = scope.context.transaction.getReader();
        this.filters = node.steps().stream()
                .filter(step -> !(step instanceof Label))
                .takeWhile(Filter.class::isInstance)
                .toList();
    }

    /** Names what supplies the order, for {@code explain()}. */
    String describeAccessPath() {
        if (openSources(ElementId.of(0), List.of()).isEmpty()) {
            return "unordered";
        }
        if (node.source() instanceof PlanNode.EdgeScan scan) {
            return planEdgeSearches(scan).stream()
                    .map(EdgeSearch::getDescription)
                    .distinct()
                    .collect(Collectors.joining(" and "));
        }
        if (!(node.source() instanceof Search search) || node.order().key() == null) {
            return node.source() instanceof Search ? "consecutive ids" : "edge order";
        }
        return splitByLabel(search)
                .map(part -> Objects.requireNonNull(planSearch(createSearchStep(part), part))
                        .getDescription())
                .collect(Collectors.joining(" and "));
    }

    @Override
    public int getMaxWindowSize(boolean isDemandBounded) {
        return node.source() instanceof Expand ? TraverserBatch.MAX_SIZE : 1;
    }

    @Override
    public Operator openWindow(TraverserBatch window) {
        if (!(node.source() instanceof Search search) || search.correlations().isEmpty()) {
            return startSorts(window, List.of());
        }
        LookupOperands operands = new LookupOperands(scope, search.children(), window);
        return Operator.defer(_ -> !operands.poll()
                ? null
                : startSorts(
                        window,
                        IntStream.range(0, search.correlations().size())
                                .boxed()
                                .flatMap(index -> RowConditions.createFilters(
                                        search.correlations().get(index), operands.findValues(index, 0))
                                        .stream())
                                .toList()));
    }

    /** {@code rowFilters} stand for the correlations of a search, whose window has one row. */
    private Operator startSorts(TraverserBatch window, List<PropertyFilter> rowFilters) {
        TraverserBatch inputs = window.splitIntoInvocations();
        List<Operator> sorts = new ArrayList<>();
        for (int row = 0; row < window.size() && window.size() <= MAX_EDGE_LIST_COUNT; row++) {
            for (OrderedSource source : openSources(window.findVertexId(row), rowFilters)) {
                sorts.add(new IncrementalSort(scope, node, source, inputs.getRow(row)));
            }
        }
        Operator results = !sorts.isEmpty() && (!(node.source() instanceof Expand) || window.findVertexIds() != null)
                ? new UnionOperator(sorts, false, true)
                : ChildRun.startOrdered(scope, node.listNodes(), inputs, window.size());
        return demand -> {
            TraverserBatch rows = results.poll(row -> demand.getRowCount(window.getInvocation(row)));
            return rows == null || rows.isEmpty() ? rows : ChildRun.restoreInvocations(rows, window, true);
        };
    }

    /** Returns none if nothing supplies the order, or another access path is likely to cost less. It reads nothing yet. */
    private List<OrderedSource> openSources(@Nullable ElementId input, List<PropertyFilter> rowFilters) {
        if (node.source() instanceof Search search) {
            List<Search> parts = splitByLabel(search.withFilter(
                            search.filter().intersect(ElementFilter.ofPushdown(List.of(), rowFilters))))
                    .toList();
            List<OrderedSource> sources = parts.stream()
                    .map(this::openSearch)
                    .filter(Objects::nonNull)
                    .toList();
            return sources.size() == parts.size() ? sources : List.of();
        }
        if (node.source() instanceof PlanNode.EdgeScan scan) {
            return planEdgeSearches(scan).stream().map(this::openEdgeSearch).toList();
        }
        Expand expand = (Expand) node.source();
        boolean isOrdered = reader.hasEdgeOrder(
                        expand.getQuery().labels(),
                        Objects.requireNonNull(node.order().key()))
                && !reader.hasSnapshotIsolation()
                && !PairSeekStep.canSeek(scope, expand);
        return input == null || !isOrdered
                ? List.of()
                : expand.queries().stream()
                        .map(query -> openEdges(query, input))
                        .toList();
    }

    /** Each label has an index of its own. */
    private Stream<Search> splitByLabel(Search search) {
        List<String> labels = search.filter().labels();
        return labels.size() <= 1 || node.order().key() == null
                ? Stream.of(search)
                : labels.stream()
                        .map(label -> search.withFilter(
                                search.filter().intersect(ElementFilter.ofPushdown(List.of(label), List.of()))));
    }

    private @Nullable OrderedSource openSearch(Search search) {
        SearchStep step = createSearchStep(search);
        String key = node.order().key();
        if (key == null) {

            // In g.tx(), only a search fails if its result has changed since the snapshot.
            return !step.planSearch().isScan() || scope.context.graph.validatesResults()
                    ? null
                    : ConsecutiveIdSource.tryCreate(
                            scope, step, search.filter().idTests(), node.order().descending());
        }
        VertexSearch ordered = planSearch(step, search);
        if (ordered == null) {
            return null;
        }
        SearchOrder indexOrder = Objects.requireNonNull(ordered.findOrder());
        PagedSource<VertexRecord> source = new PagedSource<>(
                count -> step.findRecords(ordered, count),
                record ->
                        record.getValues(key).stream().map(PropertyValue::value).toList(),
                records -> {
                    scope.context.graph.getRecordCache().startRead();
                    return step.convertRecords(records);
                },
                indexOrder.ties() == node.order().ties() && indexOrder.tieKeys().isEmpty());
        ordered.setPageSizes(source::getRequestedCount);
        return source;
    }

    private SearchStep createSearchStep(Search search) {
        String key = node.order().key();
        return key == null
                ? new SearchStep(scope, search)
                : new SearchStep(
                        scope,
                        search.withFilter(
                                search.filter().intersect(ElementFilter.ofPushdown(List.of(), findBounds(key)))),
                        new KeyDemand(true, List.of(key)));
    }

    private List<PropertyFilter> findBounds(String key) {
        return Stream.ofNullable(
                        CursorConditions.findBound(filters, key, node.order().descending()))
                .toList();
    }

    private @Nullable VertexSearch planSearch(SearchStep step, Search search) {
        ReadOrder order = node.order();
        String key = Objects.requireNonNull(order.key());
        SearchOrder searchOrder = new SearchOrder(
                new PropertyOrder(key, order.descending()),
                order.acceptsSeveralValues(),
                Objects.requireNonNullElse(order.ties(), SearchOrder.Ties.STORED),
                CursorConditions.findCursor(search.filter(), filters, key));
        return reader.planOrderedSearch(step.getQuery(), searchOrder, search.disjunctions());
    }

    /** Returns one ordered search per label, or none unless each has one. */
    private List<EdgeSearch> planEdgeSearches(PlanNode.EdgeScan scan) {
        String key = Objects.requireNonNull(node.order().key());
        List<PropertyFilter> bounded = Plans.concatenate(scan.filter().filters(), findBounds(key));
        List<String> labels = scan.filter().labels();
        List<List<String>> parts = labels.isEmpty()
                ? List.of(labels)
                : labels.stream().distinct().map(List::of).toList();
        List<EdgeSearch> searches = parts.stream()
                .map(part -> reader.planOrderedEdgeSearch(
                        part, bounded, new PropertyOrder(key, node.order().descending()), scan.disjunctions()))
                .filter(Objects::nonNull)
                .toList();
        return searches.size() == parts.size() ? searches : List.of();
    }

    /** An index lists tied edges in another order than a sort does. */
    private OrderedSource openEdgeSearch(EdgeSearch search) {
        PagedSource<EdgeRecord> source = new PagedSource<>(
                count -> reader.findEdgesWithoutGuard(search, count),
                edge -> Collections.singletonList(
                        edge.properties().get(node.order().key())),
                EdgeSearchStep::convertEdges,
                false);
        search.setPageSizes(source::getRequestedCount);
        return source;
    }

    private OrderedSource openEdges(AdjacencyQuery query, ElementId vertex) {
        String key = Objects.requireNonNull(node.order().key());
        AdjacencyQuery ordered = new AdjacencyQuery(
                query.direction(),
                query.labels(),
                null,
                Plans.concatenate(query.filters(), findBounds(key)),
                new PropertyOrder(key, node.order().descending()),
                AdjacencyQuery.NO_LIMIT,
                query.output(),
                query.propertyKeys());
        return new PagedSource<Object>(
                _ -> scope.context
                        .graph
                        .getAdjacency()
                        .readUncached(List.of(vertex), ordered)
                        .thenApply(List::getFirst),
                edge -> Collections.singletonList(((EdgeValue) edge).findProperty(key)),
                edges -> edges,
                node.order().ties() != null);
    }
}
