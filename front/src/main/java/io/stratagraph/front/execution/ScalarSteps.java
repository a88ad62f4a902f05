package io.stratagraph.front.execution;

import io.stratagraph.front.execution.batch.PathNode;
import io.stratagraph.front.plan.PlanNode;
import io.stratagraph.front.plan.PlanNode.Compute;
import io.stratagraph.front.plan.PlanNode.Endpoint;
import io.stratagraph.front.plan.PlanNode.Identify;
import io.stratagraph.front.plan.PlanNode.ReadLoops;
import io.stratagraph.front.plan.PlanNode.ReadPath;
import io.stratagraph.front.plan.PlanNode.ReadProperties;
import io.stratagraph.front.plan.PlanNode.ReadSack;
import io.stratagraph.front.plan.PlanNode.Select;
import io.stratagraph.front.plan.PlanNode.Test;
import io.stratagraph.front.plan.value.EdgeValue;
import io.stratagraph.front.plan.value.ElementValue;
import io.stratagraph.front.plan.value.EvaluationException;
import io.stratagraph.front.plan.value.ProjectedMap;
import io.stratagraph.front.plan.value.PropertyView;
import io.stratagraph.front.plan.value.Values;
import io.stratagraph.front.plan.value.VertexValue;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.jspecify.annotations.Nullable;

/** Evaluates a step without children for one row, without creating a batch. */
final class ScalarSteps {
    static final Object NEEDS_OPERATORS = new Object();

    private ScalarSteps() {}

    /** Returns whether {@code result} of {@link #evaluateNode} means that a step needs a read or has several results. */
    static boolean needsOperators(@Nullable Object result) {
        return NEEDS_OPERATORS.equals(result);
    }

    /** Applies {@code node} to {@code value}, for a traverser with {@code path} and {@code sack}. */
    static @Nullable Object evaluateNode(
            Scope scope, PlanNode node, @Nullable Object value, @Nullable PathNode path, @Nullable Object sack) {
        // A chain of type tests, the most frequent first, costs less per row than a pattern switch.
        if (node instanceof ReadProperties read) {
            return readProperty(scope.context.graph, read, value);
        }
        if (node instanceof Select select) {
            return selectValue(select, value, path);
        }
        if (node instanceof Endpoint endpoint) {
            return Values.castValue(value, EdgeValue.class, "A step to an endpoint")
                    .getVertex(endpoint.end());
        }
        if (node instanceof Identify) {
            return Values.castValue(value, ElementValue.class, "id()").id();
        }
        scope.context.recordWork(Values.estimateWork(value) - 1L);
        try {
            return switch (node) {
                case Compute compute -> compute.function().apply(value);
                case Test test -> test.predicate().test(value) ? value : Values.ABSENT;
                case ReadPath read -> {
                    Path result = Objects.requireNonNull(path).toPath(read.fromLabel(), read.toLabel());
                    scope.context.recordWork(result.size());
                    yield result;
                }
                case ReadLoops read -> getLoopCount(scope, read.loopName());
                case ReadSack _ -> sack;
                default ->
                    throw new AssertionError(
                            "Not a scalar step: " + node.getClass().getSimpleName());
            };
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
    }

    /** As in TinkerPop, a key of the current map takes precedence over a step label. */
    private static @Nullable Object selectValue(Select select, @Nullable Object value, @Nullable PathNode path) {
        if (value instanceof ProjectedMap projection) {
            Object member = projection.getOrDefault(select.key(), Values.ABSENT);
            if (!Values.isAbsent(member)) {
                return member;
            }
        } else if (!(value instanceof ElementValue)
                && value instanceof Map<?, ?> map
                && map.containsKey(select.key())) {
            return map.get(select.key());
        }
        Object selected = path == null ? Values.ABSENT : path.selectValue(select.key(), select.pop());
        if (select.isRequired() && Values.isAbsent(selected)) {
            throw new EvaluationException(
                    "Neither the map, sideEffects, nor path has a %s-key".formatted(select.key()));
        }
        return selected;
    }

    private static @Nullable Object readProperty(GraphView graph, ReadProperties read, @Nullable Object value) {
        String key = read.keys().getFirst();
        if (value instanceof EdgeValue edge) {
            Object property = graph.getEdge(edge).properties().get(key);
            return property == null ? Values.ABSENT : property;
        }
        if (read.view() == PropertyView.VALUE && value instanceof Map<?, ?> map) {
            return map.get(key);
        }
        VertexRecord record = value instanceof VertexValue vertex ? vertex.findRecord(read.keys()) : null;
        List<PropertyValue> properties = record == null ? null : record.getValues(key);
        if (properties == null || properties.size() > 1) {
            return NEEDS_OPERATORS;
        }
        return properties.isEmpty() ? Values.ABSENT : properties.getFirst().value();
    }

    private static int getLoopCount(Scope scope, @Nullable String loopName) {
        Scope.Iteration iteration = Objects.requireNonNull(scope.iteration);
        while (loopName != null && !loopName.equals(iteration.loopName())) {
            iteration = Objects.requireNonNull(iteration.outer());
        }
        return iteration.count();
    }
}
