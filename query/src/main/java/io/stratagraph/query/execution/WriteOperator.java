package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.language.VertexPropertyIds;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.ElementTemplate;
import io.stratagraph.query.plan.PlanNode.AddEdge;
import io.stratagraph.query.plan.PlanNode.AddToSet;
import io.stratagraph.query.plan.PlanNode.AddVertex;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.PlanNode.Drop;
import io.stratagraph.query.plan.PlanNode.DropProperties;
import io.stratagraph.query.plan.PlanNode.MergeEdge;
import io.stratagraph.query.plan.PlanNode.MergeVertex;
import io.stratagraph.query.plan.PlanNode.SetProperties;
import io.stratagraph.query.plan.PlanNode.SetProperty;
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.MergeEndpoints;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one mutating step for one traverser. The plan supplies traversers one at a time. */
final class WriteOperator implements Operator {
    private final Scope scope;
    private final GraphView graph;
    private final GraphReader reader;
    private final ElementWriter writer;
    private final Write node;
    private final TraverserBatch input;
    private final Operands operands;
    private @Nullable Operator output;

    WriteOperator(Scope scope, Write node, TraverserBatch input) {
        this.writer = new ElementWriter(scope, input);
        this.scope = scope;
        this.graph = scope.context.graph;
        this.reader = scope.context.transaction.getReader();
        this.node = node;
        this.input = input;
        this.operands = Operands.start(scope, node.children(), input);
    }

    @Override
    public @Nullable TraverserBatch poll(Demand demand) {
        if (output == null) {
            if (!operands.poll()) {
                return null;
            }
            output = startWrite(operands.getRow(0));
        }
        return output.poll(demand);
    }

    private Operator startWrite(@Nullable Object[] values) {
        return switch (node) {
            case AddVertex add ->
                writer.moveTo(writer.addVertex(
                        add.template(), collectProperties(add.template(), add.computedKeys(), values)));
            case AddEdge add ->
                withEndpoints(
                        values,
                        (source, target) -> writer.moveTo(writer.addEdge(
                                add.template(),
                                collectProperties(add.template(), add.computedKeys(), values),
                                source,
                                target)));
            case SetProperty write -> {
                ElementValue element = Values.castValue(
                        input.getValue(0),
                        write.hasCardinality() ? VertexValue.class : ElementValue.class,
                        "property()");
                graph.setProperty(element, write.key(), requireValue(values[0], write.key()));
                yield Operator.emitBatch(input);
            }
            case SetProperties write -> {
                graph.setProperties(
                        Values.castValue(input.getValue(0), ElementValue.class, "property()"), write.properties());
                scope.context.recordWork(write.properties().size());
                yield Operator.emitBatch(input);
            }
            case AddToSet write ->
                addToSet(Values.castValue(input.getValue(0), VertexValue.class, "property()"), write);
            case ComputedMerge _ -> throw new AssertionError("A computed merge evaluates its own operands");
            case Drop _ -> dropElement(Values.castValue(input.getValue(0), ElementValue.class, "drop()"));
            case DropProperties drop ->
                dropProperties(Values.castValue(input.getValue(0), ElementValue.class, "properties()"), drop.keys());
            case MergeVertex merge -> mergeVertex(merge);
            case MergeEdge merge ->
                resolveSearches(
                        values,
                        endpoints -> withEndpoints(endpoints, (source, target) -> mergeEdge(merge, source, target)));
        };
    }

    private static Map<String, Object> collectProperties(
            ElementTemplate template, List<String> computedKeys, @Nullable Object[] values) {
        if (computedKeys.isEmpty()) {
            return template.properties();
        }
        Map<String, Object> properties = new LinkedHashMap<>(template.properties());
        for (int index = 0; index < computedKeys.size(); index++) {
            Object value = requireValue(values[index], computedKeys.get(index));
            if (value != null) {
                properties.put(computedKeys.get(index), value);
            }
        }
        return properties;
    }

    private static @Nullable Object requireValue(@Nullable Object operand, String name) {
        if (Values.isAbsent(operand)) {
            throw new EvaluationException("The provided traverser does not map to a value for " + name);
        }
        return operand;
    }

    /** Continues with the last two operands. One that is an id instead of a vertex must name a vertex that exists. */
    private Operator withEndpoints(@Nullable Object[] values, BiFunction<ElementId, ElementId, Operator> continuation) {
        List<ElementId> ids = new ArrayList<>(2);
        List<ElementId> unverifiedIds = new ArrayList<>(0);
        while (ids.size() < 2) {
            Object endpoint = values[values.length - 2 + ids.size()];
            if (endpoint instanceof VertexValue vertex) {
                graph.checkNotRemoved(vertex);
                ids.add(vertex.getId());
            } else {
                ElementId id = ElementId.tryConvert(endpoint);
                if (id == null) {
                    throw createEndpointError();
                }
                ids.add(id);
                unverifiedIds.add(id);
            }
        }
        if (unverifiedIds.isEmpty()) {
            return continuation.apply(ids.getFirst(), ids.getLast());
        }
        return scope.context.continueAfter(reader.testVertices(unverifiedIds, VertexQuery.EXISTENCE), existence -> {
            if (existence.contains(false)) {
                throw createEndpointError();
            }
            return continuation.apply(ids.getFirst(), ids.getLast());
        });
    }

    /** Continues with the two {@code endpoints}, after a search has replaced each that is a map. */
    private Operator resolveSearches(
            @Nullable Object[] endpoints, Function<@Nullable Object[], Operator> continuation) {
        if (!(endpoints[0] instanceof Map || endpoints[1] instanceof Map)) {
            return continuation.apply(endpoints);
        }
        return scope.context.continueAfter(
                MergeSearch.resolveEndpoint(reader, endpoints[0])
                        .thenCombine(MergeSearch.resolveEndpoint(reader, endpoints[1]), (source, target) ->
                                new @Nullable Object[] {source, target}),
                continuation);
    }

    /** The Gherkin suite specifies the message. */
    private EvaluationException createEndpointError() {
        return node instanceof MergeEdge
                ? MergeEndpoints.createUnresolvedError()
                : new EvaluationException(
                        "Each endpoint of addE() must resolve to a Vertex or the ID of a Vertex present in the graph, and one does not map to a value of that kind");
    }

    private Operator dropElement(ElementValue element) {
        if (element instanceof EdgeValue edge) {
            graph.removeEdge(edge);
            return _ -> END;
        }
        return scope.context.emitAfter(
                graph.loadVertices(List.of((VertexValue) element), List.of(), false), records -> {
                    graph.removeVertex(records.getFirst());
                    return END;
                });
    }

    private Operator dropProperties(ElementValue element, List<String> keys) {
        CompletableFuture<Set<String>> presentKeys = element instanceof EdgeValue edge
                ? CompletableFuture.completedFuture(
                        graph.getEdge(edge).properties().keySet())
                : graph.loadVertices(List.of((VertexValue) element), keys.isEmpty() ? null : keys, true)
                        .thenApply(records -> records.getFirst().properties().keySet());
        return scope.context.emitAfter(presentKeys, present -> {
            for (String key : List.copyOf(present)) {
                if (keys.isEmpty() || keys.contains(key)) {
                    graph.setProperty(element, key, null);
                }
            }
            return END;
        });
    }

    private Operator mergeVertex(MergeVertex merge) {
        ElementFilter filter = merge.search().createFilter();
        return writer.mergeMatches(
                MergeSearch.findVertices(reader, merge.search().id(), filter),
                filter,
                match -> updateMatch(match, merge.onMatch()),
                () -> writer.moveTo(
                        writer.addVertex(merge.onCreate(), merge.onCreate().properties())));
    }

    private Operator mergeEdge(MergeEdge merge, ElementId source, ElementId target) {
        ElementFilter filter = merge.search().createFilter();
        return writer.mergeMatches(
                findEdges(filter, source, target),
                filter,
                match -> updateMatch(match, merge.onMatch()),
                () -> writer.moveTo(
                        writer.addEdge(merge.onCreate(), merge.onCreate().properties(), source, target)));
    }

    private Operator updateMatch(TraverserBatch match, Map<String, Object> changes) {
        graph.setProperties((ElementValue) Objects.requireNonNull(match.getValue(0)), changes);
        return Operator.emitBatch(match);
    }

    private Operator addToSet(VertexValue vertex, AddToSet write) {
        graph.checkNotRemoved(vertex);
        return scope.context.emitAfter(graph.loadVertices(List.of(vertex), List.of(write.key()), true), records -> {
            List<PropertyValue> values = records.getFirst().getValues(write.key());
            scope.context.recordWork(values.size());
            if (values.stream().noneMatch(value -> CanonicalValues.areEquivalent(value.value(), write.value()))) {
                // A derived id depends on the index, so it could repeat the id of a value that has moved.
                Object id =
                        values.isEmpty() ? null : VertexPropertyIds.generateId(scope.context.random, vertex.getId());
                graph.setValues(
                        vertex,
                        write.key(),
                        Plans.concatenate(values, List.of(new PropertyValue(write.value(), id, Map.of()))));
            }
            return input;
        });
    }

    /** Reads only the edges of one pair of vertices. */
    private CompletableFuture<Page<Object>> findEdges(ElementFilter filter, ElementId source, ElementId target) {
        AdjacencyQuery query = new AdjacencyQuery(
                Direction.OUT,
                filter.labels(),
                target,
                filter.filters(),
                null,
                AdjacencyQuery.NO_LIMIT,
                AdjacencyQuery.Output.EDGES,
                null);
        return graph.getAdjacency().readUncached(List.of(source), query).thenApply(List::getFirst);
    }
}
