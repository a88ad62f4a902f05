package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.language.EmptySelections;
import io.stratagraph.query.plan.ElementTemplate;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.ComputedMerge;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.MergeEndpoints;
import io.stratagraph.query.plan.value.MergeMaps;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.transaction.GraphReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ComputedMerge} for one traverser. It evaluates each operand when TinkerPop's step would, so an unused one cannot fail. */
final class ComputedMergeStep {
    private final Scope scope;
    private final ComputedMerge node;
    private final TraverserBatch input;
    private final GraphReader reader;
    private final ElementWriter writer;

    ComputedMergeStep(Scope scope, ComputedMerge node, TraverserBatch input) {
        this.scope = scope;
        this.node = node;
        this.input = input;
        this.reader = scope.context.transaction.getReader();
        this.writer = new ElementWriter(scope, input);
    }

    Operator startMerge() {
        return evaluateOperand(node.search(), input, value -> {
            if (!node.hasLiteralSearch()) {
                EmptySelections.checkComputedMatch(value);
            }
            return mergeBy(checkMap(value, false));
        });
    }

    private Operator mergeBy(Map<?, ?> search) {
        return resolveEndpoints(
                search,
                resolved -> writer.mergeMatches(
                        node.isEdge()
                                ? MergeSearch.findEdges(reader, resolved)
                                : MergeSearch.findVertices(reader, resolved),
                        MergeSearch.createFilter(resolved),
                        this::updateMatch,
                        () -> evaluateMap(node.onCreate(), input, false, onCreate -> {
                            Map<Object, @Nullable Object> entries = MergeMaps.combineMaps(search, onCreate);
                            entries.putAll(resolved);
                            return resolveEndpoints(entries, this::createElement);
                        })));
    }

    private Map<?, ?> checkMap(@Nullable Object value, boolean isUpdate) {
        scope.context.recordWork(Values.estimateWork(value));
        return MergeMaps.checkMap(value, node.isEdge(), isUpdate);
    }

    private Operator evaluateOperand(
            List<PlanNode> operand, TraverserBatch row, Function<@Nullable Object, Operator> continuation) {
        OperandColumn column = new OperandColumn(scope, operand, row);
        return Operator.defer(_ -> column.poll() ? continuation.apply(column.getValue(0)) : null);
    }

    private Operator evaluateMap(
            @Nullable List<PlanNode> operand,
            TraverserBatch row,
            boolean isUpdate,
            Function<Map<?, ?>, Operator> continuation) {
        return operand == null
                ? continuation.apply(Map.of())
                : evaluateOperand(operand, row, value -> continuation.apply(checkMap(value, isUpdate)));
    }

    /** Continues with {@code entries}, in which the vertex of its option has replaced each of {@code Merge.outV} and {@code Merge.inV}. */
    private Operator resolveEndpoints(Map<?, ?> entries, Function<Map<?, ?>, Operator> continuation) {
        Direction end = entries.get(Direction.OUT) instanceof Merge ? Direction.OUT : Direction.IN;
        if (!(entries.get(end) instanceof Merge token)) {
            return continuation.apply(entries);
        }
        List<PlanNode> option = end == Direction.OUT ? node.outVertex() : node.inVertex();
        if (option == null) {
            throw new EvaluationException("option(%s) must be specified if it is used for %s".formatted(token, end));
        }
        return evaluateOperand(
                option,
                input,
                value -> scope.context.continueAfter(MergeSearch.resolveEndpoint(reader, value), endpoint -> {
                    Map<Object, @Nullable Object> resolved = new LinkedHashMap<>(entries);
                    resolved.put(end, endpoint);
                    return requireEndpoints(resolved, List.of(end), _ -> resolveEndpoints(resolved, continuation));
                }));
    }

    /** Continues with the ids of the vertices at {@code ends}, which must exist. */
    private Operator requireEndpoints(
            Map<?, ?> entries, List<Direction> ends, Function<List<ElementId>, Operator> continuation) {
        List<ElementId> ids = new ArrayList<>(2);
        for (Direction end : ends) {
            if (!entries.containsKey(end)) {
                throw new EvaluationException("%s Vertex not specified in onCreate - edge cannot be created"
                        .formatted(end == Direction.OUT ? "Out" : "In"));
            }
            ElementId id = MergeSearch.findEndpoint(entries, end);
            if (id == null) {
                throw MergeEndpoints.createUnresolvedError();
            }
            ids.add(id);
        }
        return scope.context.continueAfter(reader.testVertices(ids, VertexQuery.EXISTENCE), existence -> {
            if (existence.contains(false)) {
                throw MergeEndpoints.createUnresolvedError();
            }
            return continuation.apply(ids);
        });
    }

    private Operator updateMatch(TraverserBatch match) {
        return evaluateMap(node.onMatch(), match, true, changes -> {
            ElementValue element = (ElementValue) Objects.requireNonNull(match.getValue(0));
            scope.context.graph.setProperties(element, collectProperties(changes));
            changes.forEach((key, value) -> {
                if (value == null) {
                    scope.context.graph.setProperty(element, (String) key, null);
                }
            });
            return Operator.emitBatch(match);
        });
    }

    private Operator createElement(Map<?, ?> entries) {
        Object idValue = entries.get(T.id);
        ElementId id = ElementId.tryConvert(idValue);
        if (idValue != null && id == null) {
            throw new EvaluationException("an id must be a string or a 64-bit integer, not a "
                    + idValue.getClass().getSimpleName());
        }
        ElementTemplate template = new ElementTemplate(id, (String) entries.get(T.label), collectProperties(entries));
        return node.isEdge()
                ? requireEndpoints(
                        entries,
                        List.of(Direction.OUT, Direction.IN),
                        ends -> writer.moveTo(
                                writer.addEdge(template, template.properties(), ends.getFirst(), ends.getLast())))
                : writer.moveTo(writer.addVertex(template, template.properties()));
    }

    private static Map<String, Object> collectProperties(Map<?, ?> entries) {
        Map<String, Object> properties = new LinkedHashMap<>();
        entries.forEach((key, value) -> {
            if (key instanceof String name && value != null) {
                properties.put(name, value);
            }
        });
        return properties;
    }
}
