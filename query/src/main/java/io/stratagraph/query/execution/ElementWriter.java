package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.ElementTemplate;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.ElementValue;
import io.stratagraph.query.plan.value.VertexValue;
import io.stratagraph.transaction.ElementIds;
import io.stratagraph.transaction.read.Page;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/** Creates elements for one traverser, and updates the matches of its merge. */
final class ElementWriter {
    private final Scope scope;
    private final GraphView graph;
    private final TraverserBatch input;

    ElementWriter(Scope scope, TraverserBatch input) {
        if (input.size() != 1 || input.getBulk(0) != 1) {
            throw new IllegalStateException(
                    "A write got rowCount=%d with a first bulk=%d".formatted(input.size(), input.getBulk(0)));
        }
        this.scope = scope;
        this.graph = scope.context.graph;
        this.input = input;
    }

    Operator moveTo(ElementValue element) {
        TraverserBatch rows = new TraverserBatch(1);
        rows.addMove(input, 0, element);
        return Operator.emitBatch(rows);
    }

    VertexValue addVertex(ElementTemplate template, Map<String, Object> values) {
        ElementId id = template.id() == null ? ElementIds.generateVertexId(scope.context.random) : template.id();
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>();
        values.forEach((key, value) -> properties.put(key, List.of(PropertyValue.of(value))));
        String label = Objects.requireNonNullElse(template.label(), Vertex.DEFAULT_LABEL);
        graph.addVertex(new VertexRecord(id, label, properties), template.id() == null);
        return new VertexValue(id);
    }

    EdgeValue addEdge(ElementTemplate template, Map<String, Object> properties, ElementId source, ElementId target) {
        String label = Objects.requireNonNullElse(template.label(), Edge.DEFAULT_LABEL);
        EdgeKey key = template.id() == null
                ? ElementIds.generateEdgeKey(scope.context.random, source, label, target)
                : new EdgeKey(source, label, target, template.id(), true);
        EdgeRecord edge = new EdgeRecord(key, properties);
        graph.addEdge(edge);
        return new EdgeValue(edge, Direction.IN);
    }

    /**
     * Emits the {@code matches}, each through {@code update}, or else the output of {@code creation}. The steps that process one match may
     * change or drop the others, so each after the first must exist and pass {@code filter} at its turn.
     */
    Operator mergeMatches(
            CompletableFuture<Page<Object>> matches,
            ElementFilter filter,
            Function<TraverserBatch, Operator> update,
            Supplier<Operator> creation) {
        Has retest = new Has(filter, KeyDemand.NONE, true);
        Operator candidates = new UnbatchOperator(
                scope, List.of(List.of(retest)), new PageOperator(scope, input, matches.thenApply(List::of), _ -> {}));
        return new Operator() {
            private Operator elements = candidates;
            private boolean hasMatched;
            private @Nullable Operator output;

            @Override
            public @Nullable TraverserBatch poll(Demand demand) {
                if (output == null) {
                    TraverserBatch match = elements.poll(demand);
                    if (match == null || (match.isEmpty() && hasMatched)) {
                        return match;
                    }
                    elements = match.isEmpty()
                            ? _ -> END
                            : hasMatched ? elements : Operators.createOperator(scope, retest, candidates);
                    hasMatched = true;
                    output = match.isEmpty() ? creation.get() : update.apply(match);
                }
                // Each output is one row.
                TraverserBatch row = output.poll(demand);
                output = row == null ? output : null;
                return row;
            }
        };
    }
}
