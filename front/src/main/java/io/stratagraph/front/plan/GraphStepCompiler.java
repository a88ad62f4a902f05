package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.front.query.PropertyFilters;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the steps that read the graph, and pushes the filter, order, limit, projection and count that follow them
 * down to storage. A pushed order or limit applies per vertex, so its step still runs afterwards.
 */
final class GraphStepCompiler {
    private final TraversalCompiler compiler;
    private final StepCursor steps;
    private final List<Stage> stages;

    GraphStepCompiler(TraversalCompiler compiler, StepCursor steps, List<Stage> stages) {
        this.compiler = compiler;
        this.steps = steps;
        this.stages = stages;
    }

    static boolean isExpansion(String name) {
        return switch (name) {
            case "out", "in", "both", "outE", "inE", "bothE" -> true;
            default -> false;
        };
    }

    /** Compiles {@code V()} and the filters after it. */
    void compileVertexStart(Instruction step) {
        ElementFilter filter = ElementFilter.parse(steps);
        Collection<?> arguments = StepCursor.unrollArguments(step.getArguments());
        if (step.getArguments().length == 0 && filter.idTests.isEmpty()) {
            StepCursor.TopRows topRows = steps.peekTopRows();
            declineUnless(
                    topRows == null || steps.peekArguments(1)[0] instanceof String, "A search sorts by a first value");
            stages.add(VertexSteps.createSearch(filter, steps.peekKeys(KeyDemand.NONE), topRows));
            return;
        }
        if (step.getArguments().length == 0) {
            arguments = DeclinedException.castOrDecline(
                    PropertyFilters.tryEnumerate(filter.idTests.removeFirst()), List.class);
        }
        List<ElementId> ids = new ArrayList<>(arguments.size());
        for (Object argument : arguments) {
            ids.add(StepCursor.toVertexId(argument));
        }
        declineUnless(!ids.isEmpty(), "V() has an empty list of ids");
        declineUnless(step.getArguments().length > 0 || new HashSet<>(ids).size() == ids.size(), "An id is repeated");
        stages.add(VertexSteps.createLookup(ids));
        if (!filter.isEmpty() || !ignoresAbsentVertices()) {
            compiler.addLiteralIds(ids);
            stages.add(VertexSteps.createFilter(filter, steps.peekKeys(KeyDemand.NONE), true));
        }
    }

    void compileFilter() {
        ElementFilter filter = ElementFilter.parse(steps);
        stages.add(VertexSteps.createFilter(filter, steps.peekKeys(KeyDemand.NONE), false));
    }

    /** Compiles one of the steps that {@link #isExpansion} accepts. */
    void compileExpansion(Instruction step) {
        String name = step.getOperator();
        boolean returnsEdges = name.endsWith("E");
        List<Direction> directions = name.startsWith("both")
                ? List.of(Direction.OUT, Direction.IN)
                : List.of(name.startsWith("out") ? Direction.OUT : Direction.IN);
        ElementFilter filter = returnsEdges ? ElementFilter.parse(steps) : new ElementFilter();
        filter.restrictLabels(StepCursor.toKeys(step.getArguments()));
        ElementId neighbor = returnsEdges ? parseEndpointFilter(directions) : parseIdFilter();

        boolean isExact = !filter.hasResidual();
        StepCursor.TopRows topRows = isExact && returnsEdges ? steps.peekTopRows() : null;
        long limit = !isExact ? Operator.UNBOUNDED : topRows == null ? steps.peekLimit() : topRows.limit();
        int countOffset = steps.peekName().equals("limit") ? 1 : 0;
        boolean isCount =
                isExact && steps.peekName(countOffset).equals("count") && steps.peekArguments(countOffset).length == 0;
        Output output = isCount ? Output.COUNT : returnsEdges ? Output.EDGES : Output.NEIGHBORS;
        List<String> keys = output == Output.EDGES && isExact && !compiler.tracksPaths()
                ? steps.peekKeys(KeyDemand.ALL).keys()
                : null;
        List<AdjacencyQuery> queries = new ArrayList<>(directions.size());
        for (Direction direction : directions) {
            queries.add(new AdjacencyQuery(
                    direction,
                    filter.labels,
                    neighbor,
                    filter.filters,
                    topRows == null ? null : topRows.order(),
                    Math.clamp(limit, 1, AdjacencyQuery.NO_LIMIT),
                    output,
                    keys));
        }
        if (isCount) {
            compileCount(queries, limit);
            return;
        }
        stages.add(new Expansion(queries));
        if (returnsEdges) {
            compiler.markEdgesRead();
        }
        if (!isExact) {
            stages.add(VertexSteps.createFilter(filter, KeyDemand.NONE, false));
        }
    }

    private void compileCount(List<AdjacencyQuery> queries, long limit) {
        steps.nextIf("limit");
        steps.next();
        compiler.markBarrier();
        stages.add(ExpandOperator.createCount(queries));
        stages.add(Reduction.SUM_OF_COUNTS);
        if (limit != Operator.UNBOUNDED) {
            stages.add((Transform) (context, rows) -> CompletableFuture.completedFuture(rows.stream()
                    .map(row -> context.createStartRow(row.group()).moveTo(Math.min(limit, (Long) row.value())))
                    .toList()));
        }
    }

    /** Consumes {@code hasId(id)} and returns the id, if that is the next step. */
    private @Nullable ElementId parseIdFilter() {
        ElementId id = steps.peekName().equals("hasId") ? toOnlyId(steps.peekArguments(0)) : null;
        if (id != null) {
            steps.next();
        }
        return id;
    }

    /** Consumes {@code where(otherV().hasId(id))}, in any of its spellings, and returns the id. */
    private @Nullable ElementId parseEndpointFilter(List<Direction> directions) {
        Object[] arguments = steps.peekArguments(0);
        if (!(steps.peekName().equals("where") || steps.peekName().equals("filter"))
                || arguments.length != 1
                || !(arguments[0] instanceof Bytecode child)) {
            return null;
        }
        StepCursor childSteps = new StepCursor(child, 1, KeyDemand.NONE);
        String otherEnd = directions.size() > 1 ? "otherV" : directions.getFirst() == Direction.OUT ? "inV" : "outV";
        boolean matches =
                (childSteps.peekName().equals("otherV") || childSteps.peekName().equals(otherEnd))
                        && childSteps.peekName(1).equals("hasId")
                        && childSteps.peekName(2).isEmpty();
        ElementId id = matches ? toOnlyId(childSteps.peekArguments(1)) : null;
        if (id != null) {
            steps.next();
        }
        return id;
    }

    /** Returns the only id that {@code hasId(arguments)} accepts.  */
    private static @Nullable ElementId toOnlyId(Object[] arguments) {
        return arguments.length == 1 && (arguments[0] instanceof String || GremlinValues.isIntegral(arguments[0]))
                ? ElementId.tryConvert(arguments[0])
                : null;
    }

    /** Returns whether the next step yields nothing for an absent vertex, which saves the test for existence. */
    private boolean ignoresAbsentVertices() {
        Object[] arguments = steps.peekArguments(0);
        if (!steps.peekName().equals("local") || arguments.length != 1 || !(arguments[0] instanceof Bytecode child)) {
            return isExpansion(steps.peekName());
        }
        List<Instruction> childSteps = child.getStepInstructions();
        for (Instruction childStep : childSteps) {
            if (!keepsEmptyInputEmpty(childStep.getOperator())) {
                return false;
            }
        }
        return !childSteps.isEmpty() && isExpansion(childSteps.getFirst().getOperator());
    }

    private static boolean keepsEmptyInputEmpty(String name) {
        return switch (name) {
            case "limit", "range", "order", "by", "dedup", "inV", "outV", "otherV", "id", "values", "where" -> true;
            default -> isExpansion(name) || ElementFilter.isFilterStep(name);
        };
    }
}
