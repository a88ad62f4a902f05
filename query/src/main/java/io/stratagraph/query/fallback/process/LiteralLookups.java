package io.stratagraph.query.fallback.process;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.fallback.structure.EdgeLookup;
import io.stratagraph.query.fallback.structure.TransactionGraph;
import io.stratagraph.query.language.PropertyFilters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ConstantTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.AddEdgeStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ConstantStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MergeElementStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.InjectStep;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/**
 * The look-ups that the literals of a query announce: vertex ids, and the maps that {@code mergeV} and {@code mergeE}
 * take. Batching them keeps a long chain of upserts, or one over injected rows, from making a round trip for each.
 */
final class LiteralLookups {
    private final List<@Nullable Object> vertexIds = new ArrayList<>();
    private final List<VertexQuery> vertexSearches = new ArrayList<>();
    private final List<EdgeLookup> edgeLookups = new ArrayList<>();
    private final List<@Nullable Object> literals = new ArrayList<>();
    /** The strings and integers of one literal list, or those under one key of the maps in it. */
    private final List<List<Object>> columns = new ArrayList<>();

    private boolean merges;

    void inspectStep(Step<?, ?> step) {
        merges |= step instanceof MergeElementStep;
        switch (step) {
            case SearchStep<?, ?> search -> search.announceLookups(vertexIds, vertexSearches);
            case InjectStep<?> inject -> literals.addAll(Arrays.asList(inject.getInjections()));
            case ConstantStep<?, ?> constant -> literals.add(constant.getConstant());
            case MergeElementStep<?, ?, ?> _, AddEdgeStepContract<?> _ -> {
                for (Traversal.Admin<?, ?> argument : ((TraversalParent) step).getLocalChildren()) {
                    if (argument instanceof ConstantTraversal<?, ?> constant) {
                        literals.add(constant.next());
                    }
                }
            }
            default -> {}
        }
    }

    void prefetch(Traversal.Admin<?, ?> root, TransactionGraph graph) {
        if (merges) {
            root.getSideEffects().forEach((_, value) -> literals.add(value));
        }
        inspectValue(literals);
        columns.forEach(graph.getSearch()::expectValues);
        if (vertexIds.size() > 1) {
            graph.getSearch().expectVertices(vertexIds);
        }
        if (vertexSearches.size() > 1) {
            graph.getSearch().loadClaims(vertexSearches);
        }
        if (edgeLookups.size() > 1) {
            graph.loadEdges(edgeLookups);
        }
    }

    private void inspectValue(@Nullable Object value) {
        if (value instanceof Vertex) {
            vertexIds.add(value);
        } else if (value instanceof Collection<?> items) {
            items.forEach(this::inspectValue);
            if (merges) {
                collectColumns(items);
            }
        } else if (merges && value instanceof Map<?, ?> map) {
            inspectMergeMap(map);
            map.values().forEach(this::inspectValue);
        }
    }

    /** An upsert whose map is computed from a row probably searches for one of these columns. */
    private void collectColumns(Collection<?> rows) {
        Map<Object, List<Object>> columnsByKey = new LinkedHashMap<>();
        for (Object row : rows) {
            Map<?, ?> cells = row instanceof Map<?, ?> map ? map : Collections.singletonMap("", row);
            cells.forEach((key, cell) -> {
                if (key instanceof String && (cell instanceof String || GremlinValues.isIntegral(cell))) {
                    columnsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(cell);
                }
            });
        }
        columns.addAll(columnsByKey.values());
    }

    private void inspectMergeMap(Map<?, ?> map) {
        ElementId outVertex = TransactionGraph.tryConvertId(map.get(Direction.OUT));
        ElementId inVertex = TransactionGraph.tryConvertId(map.get(Direction.IN));
        if (outVertex != null && inVertex != null) {
            vertexIds.addAll(List.of(outVertex, inVertex));
            if (map.get(T.label) instanceof String label) {
                edgeLookups.add(new EdgeLookup(outVertex, label, inVertex));
            }
        } else if (map.containsKey(T.id)) {
            vertexIds.add(map.get(T.id));
        } else if (map.get(T.label) instanceof String label) {
            List<PropertyFilter> filters = new ArrayList<>();
            map.forEach((key, member) -> {
                PropertyFilter filter = key instanceof String name ? PropertyFilters.tryTranslate(name, member) : null;
                if (filter != null) {
                    filters.add(filter);
                }
            });
            vertexSearches.add(new VertexQuery(List.of(label), filters, true, null));
        }
    }
}
