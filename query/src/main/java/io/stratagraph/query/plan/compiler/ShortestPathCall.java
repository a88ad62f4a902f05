package io.stratagraph.query.plan.compiler;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.ShortestPath;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.rewrite.PushdownRules;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.structure.Vertex;

/** Checks the parameters of {@code call('shortestPath', parameters)}, and translates it. */
public final class ShortestPathCall {
    public static final String NAME = "shortestPath";

    public static final Map<String, String> PARAMETER_DESCRIPTIONS = Map.of(
            "from",
            "the first vertex or its id",
            "to",
            "the last vertex or its id",
            "toProperty",
            "a map from property keys to single values, all of which the last vertex has",
            "toLabel",
            "a string: the label of the last vertex",
            "labels",
            "an edge label or a list of edge labels",
            "direction",
            "OUT, IN or BOTH",
            "maxDepth",
            "a non-negative integer: the most edges in the path",
            "maxDegree",
            "a non-negative integer: the most edges with these labels at an inner vertex of the path",
            "includeEdges",
            "a boolean: whether the path has its edges between its vertices");

    private final Map<?, ?> parameters;

    public ShortestPathCall(Map<?, ?> parameters) {
        this.parameters = parameters;
        for (Object name : parameters.keySet()) {
            if (name == null || !PARAMETER_DESCRIPTIONS.containsKey(name)) {
                throw StratagraphException.invalidRequest("shortestPath has no parameter=%s; it takes %s"
                        .formatted(name, new TreeSet<>(PARAMETER_DESCRIPTIONS.keySet())));
            }
        }
    }

    /** Returns the plan of a query that consists of the call. */
    public static QueryPlan planCall(Map<?, ?> parameters) {
        List<PlanNode> nodes = new ShortestPathCall(parameters).buildNodes();
        return new QueryPlan(List.of(nodes), false, PathMode.NONE, null, Set.of(), false, QueryPlan.Report.RESULTS);
    }

    List<PlanNode> buildNodes() {
        ElementId source = parseVertexId("from");
        ElementFilter target = parseTarget();
        List<Direction> directions = parseDirections();
        List<List<PlanNode>> endTests = List.of(
                List.of(new Has(ElementFilter.ALL.withIds(Set.of(source.toValue())))), List.of(new Has(target)));
        PlanNode search = new ShortestPath(
                buildHop(directions, endTests),
                buildHop(directions.stream().map(Direction::getOpposite).toList(), endTests),
                target,
                false,
                parseLimit("maxDepth"),
                true);
        List<PlanNode> emptyWalk = List.of(
                new Has(target, KeyDemand.NONE, true),
                new Compute("path", vertex -> Values.createPath(Values.getItems(vertex)), true));
        boolean mayStartAtTarget = target.ids() == null || target.ids().contains(source.toValue());
        return List.of(
                new Lookup(List.of(source)),
                mayStartAtTarget ? new Apply(List.of(emptyWalk, List.of(search)), false) : search);
    }

    /** Returns the filter that the last vertex passes. */
    public ElementFilter parseTarget() {
        if (!parameters.containsKey("toProperty") && !parameters.containsKey("toLabel")) {
            return ElementFilter.ALL.withIds(Set.of(parseVertexId("to").toValue()));
        }
        if (parameters.containsKey("to")) {
            throw StratagraphException.invalidRequest(
                    "shortestPath takes parameter=to, or else toProperty and toLabel");
        }
        List<PropertyFilter> filters = new ArrayList<>();
        if (parameters.get("toProperty") instanceof Map<?, ?> properties) {
            properties.forEach((key, value) -> {
                PropertyFilter filter = key instanceof String name && !(value instanceof P)
                        ? PropertyFilters.tryTranslate(name, value)
                        : null;
                if (filter == null) {
                    throw createParameterError("toProperty");
                }
                filters.add(filter);
            });
        }
        if (parameters.containsKey("toProperty") && filters.isEmpty()) {
            throw createParameterError("toProperty");
        }
        if (parameters.get("toLabel") instanceof String label && !label.isEmpty()) {
            return ElementFilter.ofPushdown(List.of(label), filters);
        }
        if (parameters.containsKey("toLabel")) {
            throw createParameterError("toLabel");
        }
        return ElementFilter.ofPushdown(List.of(), filters);
    }

    private List<PlanNode> buildHop(List<Direction> directions, List<List<PlanNode>> endTests) {
        List<String> labels = parseLabels();
        boolean includesEdges = parseFlag("includeEdges");
        List<PlanNode> hop = new ArrayList<>();
        hop.add(PushdownRules.createExpansion(directions, labels, includesEdges ? Output.EDGES : Output.NEIGHBORS));
        if (includesEdges) {
            hop.add(new Endpoint(null));
        }
        long maxDegree = parseLimit("maxDegree");
        if (maxDegree < AdjacencyQuery.NO_LIMIT) {
            hop.add(new Exists(Plans.concatenate(endTests, List.of(buildDegreeTest(labels, (int) maxDegree))), false));
        }
        return hop;
    }

    private static List<PlanNode> buildDegreeTest(List<String> labels, int maxDegree) {
        List<AdjacencyQuery> counts = List.of(
                AdjacencyQuery.of(Direction.OUT, labels, maxDegree + 1, Output.COUNT),
                AdjacencyQuery.of(Direction.IN, labels, maxDegree + 1, Output.COUNT));
        return List.of(
                new Expand(counts, false, null),
                new Reduce(Reduction.COUNT),
                new Test("maxDegree", count -> count instanceof Long degree && degree <= maxDegree));
    }

    public ElementId parseVertexId(String name) {
        Object value = parameters.get(name);
        ElementId id = ElementId.tryConvert(value instanceof Vertex vertex ? vertex.id() : value);
        if (id == null) {
            throw createParameterError(name);
        }
        return id;
    }

    public List<Direction> parseDirections() {
        Object value = parameters.get("direction");
        return switch (value == null ? "BOTH" : value.toString().toUpperCase(Locale.ROOT)) {
            case "OUT" -> List.of(Direction.OUT);
            case "IN" -> List.of(Direction.IN);
            case "BOTH" -> List.of(Direction.OUT, Direction.IN);
            default -> throw createParameterError("direction");
        };
    }

    public List<String> parseLabels() {
        Object value = parameters.get("labels");
        Set<String> labels = new LinkedHashSet<>();
        for (Object item : value == null ? List.of() : Values.getItems(value)) {
            if (!(item instanceof String label) || label.isEmpty()) {
                throw createParameterError("labels");
            }
            labels.add(label);
        }
        return List.copyOf(labels);
    }

    public long parseLimit(String name) {
        return switch (parameters.get(name)) {
            case null -> PlanNode.UNBOUNDED;
            case Number limit when GremlinValues.isIntegral(limit) && limit.longValue() >= 0 -> limit.longValue();
            default -> throw createParameterError(name);
        };
    }

    public boolean parseFlag(String name) {
        return switch (parameters.get(name)) {
            case null -> false;
            case Boolean flag -> flag;
            default -> throw createParameterError(name);
        };
    }

    private static StratagraphException createParameterError(String name) {
        return StratagraphException.invalidRequest(
                "parameter=%s of shortestPath must be %s".formatted(name, PARAMETER_DESCRIPTIONS.get(name)));
    }
}
