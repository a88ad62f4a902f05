package io.stratagraph.query.execution;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.ReadLoops;
import io.stratagraph.query.plan.PlanNode.ReadPath;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.ReadSack;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.ProjectedMap;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.ValueFunction;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.query.plan.value.VertexValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.jspecify.annotations.Nullable;

/** Compiles a step without children into an {@link Expression}. */
final class ScalarSteps {
    private ScalarSteps() {}

    static Expression compileStep(Scope scope, PlanNode node) {
        QueryContext context = scope.context;
        return switch (node) {
            case ReadProperties read -> {
                String key = read.keys().getFirst();
                yield (value, _, _) -> readProperty(context.graph, read, key, value);
            }
            case Select select -> (value, path, _) -> selectValue(scope.context, select, value, path);
            case Endpoint endpoint ->
                (value, _, _) -> Values.castValue(value, EdgeValue.class, "A step to an endpoint")
                        .getVertex(endpoint.end());
            case Identify _ ->
                (value, _, _) ->
                        Values.castValue(value, ElementValue.class, "id()").id();
            case Compute compute -> compileFunction(context, compute.function());
            case Test test -> compileFunction(context, value -> test.predicate().test(value) ? value : Values.ABSENT);
            case ReadPath read -> (_, path, _) -> readPath(context, read, Objects.requireNonNull(path));
            case ReadLoops read -> (_, _, _) -> getLoopCount(scope, read.loopName());
            case ReadSack _ -> (_, _, sack) -> sack;
            default ->
                throw new AssertionError("Not a scalar step: " + node.getClass().getSimpleName());
        };
    }

    /** Compiles {@code select(all, label).count(local)}, which needs no list unless a map hides the step label. */
    static Expression compileLabelCount(Scope scope, Select select, Compute count) {
        Expression countItems = compileStep(scope, count);
        return (value, path, sack) -> {
            long labelCount = path != null && value instanceof ElementValue ? path.countValues(select.key()) : 0;
            if (labelCount > 0) {
                return labelCount;
            }
            Object selected = selectValue(scope.context, select, value, path);
            return Values.isAbsent(selected) ? selected : countItems.evaluate(selected, path, sack);
        };
    }

    private static Expression compileFunction(QueryContext context, ValueFunction function) {
        return (value, _, _) -> {
            context.recordWork(Values.estimateWork(value) - 1L);
            try {
                return function.apply(value);
            } catch (RuntimeException e) {
                throw EvaluationException.convert(e);
            }
        };
    }

    private static Path readPath(QueryContext context, ReadPath read, PathNode path) {
        try {
            Path result = path.toPath(read.fromLabel(), read.toLabel());
            context.recordWork(result.size());
            return result;
        } catch (RuntimeException e) {
            throw EvaluationException.convert(e);
        }
    }

    /** As in TinkerPop, a key of the current map takes precedence over a step label and a side effect, which have different names. */
    private static @Nullable Object selectValue(
            QueryContext context, Select select, @Nullable Object value, @Nullable PathNode path) {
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
        if (Values.isAbsent(selected)) {
            selected = Objects.requireNonNullElse(context.findAggregate(select.key()), selected);
        }
        if (select.isRequired() && Values.isAbsent(selected)) {
            throw new EvaluationException(
                    "Neither the map, sideEffects, nor path has a %s-key".formatted(select.key()));
        }
        return selected;
    }

    private static @Nullable Object readProperty(
            GraphView graph, ReadProperties read, String key, @Nullable Object value) {
        if (value instanceof EdgeValue edge) {
            Object property = graph.findProperty(edge, key);
            return property == null ? Values.ABSENT : property;
        }
        if (read.view() == PropertyView.VALUE && value instanceof Map<?, ?> map) {
            return map.get(key);
        }
        VertexRecord record = value instanceof VertexValue vertex ? vertex.findRecord(read.keys()) : null;
        List<PropertyValue> properties = record == null ? null : record.getValues(key);
        if (properties == null || properties.size() > 1) {
            return Expression.NEEDS_OPERATORS;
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
