package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Load;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import io.stratagraph.transaction.read.VertexMatches;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The steps that test or read the label and the properties of the elements of one window, in one round trip. */
final class ElementSteps {
    private ElementSteps() {}

    /** Returns what a read must return for the residual of {@code filter}, and in a read-only transaction for later steps. */
    static KeyDemand getKeysToRead(QueryContext context, ElementFilter filter, KeyDemand laterKeys) {
        KeyDemand keys = context.transaction.isReadOnly() ? laterKeys : KeyDemand.NONE;
        return filter.keyTests().isEmpty()
                ? keys
                : keys.addDemand(filter.getResidual().getTestedKeys());
    }

    static Operator filterElements(Scope scope, Has node, TraverserBatch window) {
        QueryContext context = scope.context;
        ElementFilter filter = node.filter();
        if (filter.needsRecord()
                && window.findBareIds() == null
                && hasRecords(window, filter.getTestedKeys().keys())) {
            return Operator.emitBatch(window.retainRows(
                    index -> filter.testVertex(Objects.requireNonNull(findRecord(window, index, List.of())))));
        }
        List<ElementId> allIds = filter.testsIds() ? null : window.findVertexIds();
        List<ElementId> ids = allIds == null ? new ArrayList<>() : allIds;
        TraverserBatch candidates = allIds != null
                ? window
                : window.retainRows(index -> {
                    ElementValue element = Values.castValue(window.getValue(index), ElementValue.class, "has()");
                    return filter.testId(element)
                            && (element instanceof VertexValue vertex
                                    ? ids.add(vertex.getId())
                                    : !(node.testsExistence() && context.graph.isRemoved(element))
                                            && filter.testEdge(context.graph.getEdge((EdgeValue) element)));
                });
        if (ids.isEmpty() || !(node.testsExistence() || filter.needsRecord())) {
            return Operator.emitBatch(candidates);
        }
        boolean mayPassRemoved = !node.testsExistence() && context.graph.hasRemovedVertices();
        KeyDemand keys = getKeysToRead(context, filter, node.keys())
                .addDemand(mayPassRemoved ? KeyDemand.LABEL : KeyDemand.NONE);
        VertexQuery query = new VertexQuery(filter.labels(), filter.filters(), keys.needsRecord(), keys.keys());
        GraphReader reader = context.transaction.getReader();
        if (!keys.needsRecord()) {
            return context.emitAfter(
                    GraphView.readDistinct(ids, distinctIds -> reader.testVertices(distinctIds, query)), matches -> {
                        if (allIds != null && matches instanceof VertexMatches column) {
                            int[] rows = column.listMatches();
                            return rows.length == candidates.size()
                                    ? candidates
                                    : candidates.selectRows(rows, rows.length);
                        }
                        if (allIds != null) {
                            return candidates.retainRows(matches::get);
                        }
                        Iterator<Boolean> results = matches.iterator();
                        return candidates.retainRows(index -> candidates.findVertexId(index) == null || results.next());
                    });
        }
        return context.emitAfter(
                GraphView.readDistinct(ids, distinctIds -> reader.readVertices(distinctIds, query)), records -> {
                    context.graph.getRecordCache().startRead();
                    Iterator<@Nullable VertexRecord> results = records.iterator();
                    return candidates.retainRows(index -> {
                        if (!(candidates.getValue(index) instanceof VertexValue vertex)) {
                            return true;
                        }
                        VertexRecord record = results.next();
                        if (record != null) {
                            context.graph.getRecordCache().addRecord(vertex, record, keys.keys());
                        } else if (mayPassRemoved) {
                            record = context.graph.findRemovedVertex(vertex.getId(), query);
                        }
                        return record != null && filter.testKeys(record);
                    });
                });
    }

    private static boolean hasRecords(TraverserBatch window, @Nullable List<String> keys) {
        for (int index = 0; index < window.size(); index++) {
            if (findRecord(window, index, keys) == null) {
                return false;
            }
        }
        return true;
    }

    private static @Nullable VertexRecord findRecord(TraverserBatch window, int index, @Nullable List<String> keys) {
        return window.getValue(index) instanceof VertexValue vertex ? vertex.findRecord(keys) : null;
    }

    static Operator loadVertices(QueryContext context, Load node, TraverserBatch window) {
        return context.emitAfter(
                context.graph.loadVertices(collectVertices(window), node.keys().keys(), false), _ -> window);
    }

    static Operator readProperties(Scope scope, ReadProperties node, TraverserBatch window) {
        GraphView graph = scope.context.graph;
        IdList ids = (scope.isRoot() && !scope.context.isMutating()) ? window.findBareIds() : null;
        if (ids != null) {
            return scope.context.continueAfter(
                    graph.readRecords(ids, node.getDemand().keys()),
                    records -> new RowOperator(
                            scope,
                            window,
                            List.of(),
                            (_, index, _, output) -> node.view()
                                    .projectVertex(
                                            graph.takeRecord(ids, records, index),
                                            node.keys(),
                                            result -> output.addMove(window, index, result))));
        }
        CompletableFuture<List<VertexRecord>> vertices = scope.context.watchFuture(
                graph.loadVertices(collectVertices(window), node.getDemand().keys(), true));
        CompletableFuture<List<VertexRecord>> endpoints = node.view() == PropertyView.ELEMENT_MAP
                ? scope.context.watchFuture(graph.loadVertices(collectEndpoints(window), List.of(), true))
                : vertices;
        return Operator.defer(_ -> {
            if (!vertices.isDone() || !endpoints.isDone()) {
                return null;
            }
            Iterator<VertexRecord> records = vertices.join().iterator();
            Iterator<VertexRecord> endpointRecords = endpoints.join().iterator();
            return new RowOperator(scope, window, List.of(), (_, index, _, output) -> {
                Object value = window.getValue(index);
                Consumer<Object> results = result -> output.addMove(window, index, result);
                if (node.view() == PropertyView.VALUE && value instanceof Map<?, ?> map) {
                    output.addMove(window, index, map.get(node.keys().getFirst()));
                } else if (node.readsOneValue() && value instanceof EdgeValue edge) {
                    Object property = graph.findProperty(edge, node.keys().getFirst());
                    if (property != null) {
                        results.accept(property);
                    }
                } else if (Values.castValue(value, ElementValue.class, "A step that reads a label or a property")
                        instanceof EdgeValue edge) {
                    node.view().projectEdge(graph.getEdge(edge), node.keys(), endpointRecords, results);
                } else {
                    node.view().projectVertex(records.next(), node.keys(), results);
                }
            });
        });
    }

    static Operator lookUpEdges(Scope scope, EdgeLookup node, TraverserBatch window) {
        CompletableFuture<List<Page<Object>>> lists = scope.context
                .transaction
                .getReader()
                .readEdgesById(node.ids())
                .thenApply(records -> {
                    List<Object> edges = records.stream()
                            .filter(Objects::nonNull)
                            .<Object>map(edge -> new EdgeValue(edge, Direction.IN))
                            .toList();
                    return Collections.nCopies(window.size(), Page.ofLast(edges));
                });
        return new PageOperator(scope, window, lists, _ -> {});
    }

    private static List<VertexValue> collectVertices(TraverserBatch window) {
        List<VertexValue> vertices = new ArrayList<>();
        for (int index = 0; index < window.size(); index++) {
            if (window.getValue(index) instanceof VertexValue vertex) {
                vertices.add(vertex);
            }
        }
        return vertices;
    }

    private static List<VertexValue> collectEndpoints(TraverserBatch window) {
        List<VertexValue> endpoints = new ArrayList<>();
        for (int index = 0; index < window.size(); index++) {
            if (window.getValue(index) instanceof EdgeValue edge) {
                endpoints.add(edge.getVertex(Direction.IN));
                endpoints.add(edge.getVertex(Direction.OUT));
            }
        }
        return endpoints;
    }
}
