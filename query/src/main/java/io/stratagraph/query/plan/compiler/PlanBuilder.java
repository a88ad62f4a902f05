package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery.Output;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.EdgeLookup;
import io.stratagraph.query.plan.PlanNode.EdgeScan;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Lookup;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadLoops;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Tail;
import io.stratagraph.query.plan.PlanNode.TermSearch;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.PlanNode.Write;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.rewrite.PushdownRules;
import io.stratagraph.query.plan.value.EdgeValue;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.jspecify.annotations.Nullable;

/**
 * Translates the steps of one traversal into plan nodes, in one pass. Every instruction must be consumed by a rule, so an
 * unknown step or modulator selects the fallback. The types of values are checked at run time.
 */
final class PlanBuilder {
    final QueryCompiler compiler;
    final StepCursor steps;
    final List<PlanNode> nodes = new ArrayList<>();
    /** The loop whose children are being built, by its name or an empty string. */
    @Nullable
    String openLoop;

    /** The builder whose traversers this traversal continues; null if they are new. */
    private final @Nullable PlanBuilder parent;

    private boolean isRoot = true;

    PlanBuilder(QueryCompiler compiler, List<Instruction> steps, @Nullable PlanBuilder parent) {
        this.compiler = compiler;
        this.steps = new StepCursor(steps);
        this.parent = parent;
    }

    /** Returns the nodes of all steps, before any rewrite. */
    List<PlanNode> buildNodes() {
        while (steps.hasNext()) {
            compiler.currentStep = steps.peekName();
            compiler.countNodes(1);
            addStep(steps.next());
        }
        return nodes;
    }

    /** Builds the child traversal {@code argument}, which continues the current traversers. */
    List<PlanNode> buildChild(@Nullable Object argument, PlanUsage usage) {
        return buildChild(getSteps(argument), List.of(), usage, this);
    }

    /** Builds a child traversal that must not write, of which the first result per input is used. */
    List<PlanNode> buildOperand(@Nullable Object argument) {
        return requireNoWrite(buildChild(argument, PlanUsage.OPERAND));
    }

    /** Builds {@code childSteps} followed by {@code suffix}; {@code origin} is null if their traversers are new. */
    List<PlanNode> buildChild(
            List<Instruction> childSteps, List<PlanNode> suffix, PlanUsage usage, @Nullable PlanBuilder origin) {
        String step = compiler.currentStep;
        PlanBuilder child = new PlanBuilder(compiler, childSteps, origin);
        child.isRoot = false;
        List<PlanNode> plan = child.buildNodes();
        plan.addAll(suffix);
        compiler.rewritePlan(plan, usage);
        compiler.currentStep = step;
        return plan;
    }

    List<PlanNode> requireNoWrite(List<PlanNode> plan) {
        requireSupport(
                !compiler.isMutating || !Plans.containsNode(plan, node -> node instanceof Write),
                "its child traversal writes");
        return plan;
    }

    static List<Instruction> getSteps(@Nullable Object argument) {
        Bytecode child = requireType(argument, Bytecode.class);
        requireSupport(child.getSourceInstructions().isEmpty(), "an argument has a cardinality");
        return child.getStepInstructions();
    }

    boolean isRoot() {
        return isRoot;
    }

    /** Returns the builder of the statement if this traversal is a child of one of its loops. */
    @Nullable
    PlanBuilder findStatementOfLoop() {
        return parent != null && parent.isRoot && parent.openLoop != null ? parent : null;
    }

    boolean isAtStart() {
        return isRoot && nodes.isEmpty();
    }

    /** Returns whether the steps so far are those of a statement, and emit at most one traverser. */
    boolean hasSingleTraverser() {
        boolean isSingle = true;
        for (PlanNode node : nodes) {
            isSingle = Plans.hasSingleOutput(node, isSingle);
        }
        return isRoot && isSingle;
    }

    boolean isAtEnd() {
        return isRoot && !steps.hasNext();
    }

    /** Returns whether an earlier step has defined the order of the current traversers. */
    boolean isSequence() {
        for (PlanNode node : nodes) {
            if (!(node instanceof Filter) && Plans.definesSequence(node)) {
                return true;
            }
        }
        return parent != null && parent.isSequence();
    }

    private void addStep(Instruction step) {
        Object[] arguments = step.getArguments();
        switch (step.getOperator()) {
            case "V" -> addVertices(arguments);
            case "E" -> addEdges(arguments);
            case "call" -> addCall(arguments);
            case "out", "in", "both", "outE", "inE", "bothE" ->
                addExpansion(
                        step.getOperator(),
                        arguments,
                        step.getOperator().endsWith("E") ? Output.EDGES : Output.NEIGHBORS);
            case "to", "toE" ->
                addExpansion(
                        toDirectionName(arguments),
                        Arguments.skipFirst(arguments),
                        step.getOperator().equals("to") ? Output.NEIGHBORS : Output.EDGES);
            case "outV", "inV", "bothV", "otherV" -> {
                Arguments.requireCount(arguments, 0);
                addEndpoint(step.getOperator());
            }
            case "toV" -> {
                Arguments.requireCount(arguments, 1);
                addEndpoint(toDirectionName(arguments) + "V");
            }
            case "has", "hasLabel", "hasId", "hasNot" -> nodes.add(new Has(ElementFilters.translateStep(step)));
            case "as" -> nodes.add(new Label(Arguments.toNonEmptyKeys(arguments)));
            case "identity" -> Arguments.requireCount(arguments, 0);
            case "loops" -> addLoops(arguments.length == 0 ? null : Arguments.toKey(Arguments.getOnlyArgument(step)));
            case "where", "filter", "not", "and", "or" -> new ConditionBuilder(this).addStep(step);
            case "local", "map", "flatMap", "sideEffect", "optional", "coalesce", "union", "choose" ->
                new BranchBuilder(this).addStep(step);
            case "repeat", "until", "times", "emit" -> new RepeatBuilder(this).addLoop(step);
            case "addV", "addE", "property", "mergeV", "mergeE", "drop", "properties" ->
                new WriteBuilder(this).addStep(step);
            case "select",
                    "project",
                    "math",
                    "sack",
                    "path",
                    "simplePath",
                    "cyclicPath",
                    "intersect",
                    "difference",
                    "disjunct",
                    "merge",
                    "combine" -> new ProjectionBuilder(this).addStep(step);
            case "aggregate" -> new SideEffectBuilder(this).addAggregate(step);
            case "cap" -> new SideEffectBuilder(this).addCap(step);
            case "valueMap" -> new ProjectionBuilder(this).addValueMap(step);
            case "order" -> new BarrierBuilder(this).addStep(step);
            default -> {
                if (QueryFeatures.isBarrier(step)) {
                    new BarrierBuilder(this).addStep(step);
                } else {
                    requireSupport(isAtStart() || !step.getOperator().equals("inject"), "it is not the start step");
                    nodes.add(ValueSteps.translateStep(step));
                }
            }
        }
    }

    /** Adds {@code call(service, parameters)} with its {@code with} modulators. */
    private void addCall(Object[] arguments) {
        Object service = arguments.length == 0 ? null : arguments[0];
        requireSupport(
                ShortestPathCall.NAME.equals(service) || "search".equals(service), "the executor lacks this service");
        Map<Object, Object> parameters = new LinkedHashMap<>();
        if (arguments.length > 1) {
            Arguments.requireCount(arguments, 2);
            parameters.putAll((Map<?, ?>) requireType(arguments[1], Map.class));
        }
        for (Instruction option = steps.nextIf("with"); option != null; option = steps.nextIf("with")) {
            Arguments.requireCount(option.getArguments(), 2);
            requireSupport(!(option.getArguments()[1] instanceof Bytecode), "a parameter is a traversal");
            parameters.put(option.getArguments()[0], option.getArguments()[1]);
        }
        nodes.add(
                ShortestPathCall.NAME.equals(service)
                        ? new Apply(List.of(new ShortestPathCall(parameters).buildNodes()), false)
                        : new TermSearch(parameters));
    }

    private void addVertices(Object[] arguments) {
        if (arguments.length == 0) {
            nodes.add(Search.ALL);
            return;
        }
        nodes.addAll(createLookup(Arguments.unrollArguments(arguments)));
    }

    /** Returns the nodes of {@code V(verticesOrIds)}. */
    List<PlanNode> createLookup(Collection<?> verticesOrIds) {
        List<ElementId> ids = new ArrayList<>(verticesOrIds.size());
        for (Object argument : verticesOrIds) {
            ids.add(Arguments.toVertexId(argument));
        }
        if (compiler.isMutating) {
            compiler.literalIds.addAll(ids);
        }
        return List.of(new Lookup(ids), new Has(ElementFilter.ALL, KeyDemand.NONE, true));
    }

    private void addEdges(Object[] arguments) {
        List<Object> ids = new ArrayList<>();
        for (Object argument : Arguments.unrollArguments(arguments)) {
            ids.add(Arguments.toScalar(argument instanceof Edge edge ? edge.id() : argument));
        }
        nodes.add(arguments.length == 0 ? EdgeScan.ALL : new EdgeLookup(ids));
    }

    private static String toDirectionName(Object[] arguments) {
        return requireType(
                        arguments.length == 0 ? null : arguments[0],
                        org.apache.tinkerpop.gremlin.structure.Direction.class)
                .name()
                .toLowerCase(Locale.ROOT);
    }

    private void addExpansion(String name, Object[] labels, Output output) {
        List<Direction> directions = name.startsWith("both")
                ? List.of(Direction.OUT, Direction.IN)
                : List.of(name.startsWith("out") ? Direction.OUT : Direction.IN);
        nodes.add(PushdownRules.createExpansion(directions, Arguments.toKeys(labels), output));
    }

    private void addEndpoint(String name) {
        requireSupport(!name.equals("otherV") || isAtIncidentEdge(), "it does not follow a step to incident edges");
        nodes.add(
                switch (name) {
                    case "outV" -> new Endpoint(Direction.OUT);
                    case "inV" -> new Endpoint(Direction.IN);
                    case "otherV" -> new Endpoint(null);
                    default ->
                        new Unfold(name, value -> {
                            EdgeValue edge = Values.castValue(value, EdgeValue.class, "bothV()");
                            return List.of(edge.getVertex(Direction.OUT), edge.getVertex(Direction.IN));
                        });
                });
    }

    /** Returns whether the current value is an edge that follows one of its vertices in the path. */
    private boolean isAtIncidentEdge() {
        return endsAtIncidentEdge(nodes, parent != null && parent.openLoop == null && parent.isAtIncidentEdge());
    }

    private static boolean endsAtIncidentEdge(List<PlanNode> plan, boolean startsAtIncidentEdge) {
        for (PlanNode node : plan.reversed()) {
            switch (node) {
                case Filter _, Label _, Range _, Dedup _, Sort _, Tail _, UpdateSack _ -> {}
                case Apply apply
                when apply.keepsHistory() -> {
                    return apply.children().stream().allMatch(child -> endsAtIncidentEdge(child, false));
                }
                case Branch branch -> {
                    return branch.options().stream().allMatch(option -> endsAtIncidentEdge(option, false));
                }
                default -> {
                    return node instanceof Expand;
                }
            }
        }
        return startsAtIncidentEdge;
    }

    private void addLoops(@Nullable String loopName) {
        boolean hasCounter = !startsNewTraversers(nodes);
        PlanBuilder owner = parent;
        while (owner != null && (owner.openLoop == null || (loopName != null && !loopName.equals(owner.openLoop)))) {
            hasCounter &= !startsNewTraversers(owner.nodes);
            owner = owner.parent;
        }
        requireSupport(owner != null, "it is outside its loop");
        requireSupport(hasCounter, "it follows a reduction, whose result has no loop counter");
        nodes.add(new ReadLoops(loopName));
    }

    private static boolean startsNewTraversers(List<PlanNode> plan) {
        return plan.stream().anyMatch(node -> switch (node) {
            case Branch branch -> branch.options().stream().anyMatch(PlanBuilder::startsNewTraversers);
            case Apply apply
            when apply.keepsHistory() -> apply.children().stream().anyMatch(PlanBuilder::startsNewTraversers);
            default -> Plans.isReduction(node);
        });
    }
}
