package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.language.ElementOperands;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.Statement;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.rewrite.PlanRewriter;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.jspecify.annotations.Nullable;

/** Compiles the statements of one request, and holds what the builders of all its traversals share. */
public final class QueryCompiler {
    /** Bounds the time of a compilation on the event loop, and the stack depth of a plan. */
    private static final int MAX_READ_NODE_COUNT = 600;
    /** The fallback reads the look-ups of a long chain of upserts ahead, in one batch. */
    private static final int MAX_WRITE_NODE_COUNT = 300;

    final QueryFeatures features = new QueryFeatures();
    /** The vertex ids in the query whose existence some step tests. */
    final Set<ElementId> literalIds = new LinkedHashSet<>();

    final boolean isMutating;
    /** The step that a failure of the compilation is attributed to. */
    String currentStep = "";

    private @Nullable Object initialSack;
    private int nodeCount;

    private QueryCompiler(boolean isMutating) {
        this.isMutating = isMutating;
    }

    /**
     * Chooses the executor or the fallback for {@code query}.
     *
     * @param withProperties whether elements in the result carry their properties
     */
    public static Compilation compileQuery(Query query, boolean withProperties) {
        query.getStatements().forEach(statement -> ElementOperands.checkTraversal(statement.bytecode()));
        if (query.hasRegex()) {
            return new Compilation.Fallback("regex", "a match can take too long for an event loop");
        }
        if (query.hasArgumentStatements()) {
            return new Compilation.Fallback("next", "the result of a traversal is an argument of another");
        }
        QueryCompiler compiler = new QueryCompiler(query.isMutating());
        try {
            return new Compilation.Planned(
                    compiler.buildPlan(query.getStatements(), withProperties ? KeyDemand.ALL : KeyDemand.LABEL));
        } catch (UnsupportedStepException e) {
            return new Compilation.Fallback(compiler.currentStep, String.valueOf(e.getMessage()));
        }
    }

    boolean hasSack() {
        return initialSack != null;
    }

    /** Returns whether a traverser has a path or a sack beside its value. */
    boolean keepsHistory() {
        return hasSack() || features.getPathMode() != PathMode.NONE;
    }

    void countNodes(int count) {
        nodeCount += count;
        requireSupport(
                nodeCount <= (isMutating ? MAX_WRITE_NODE_COUNT : MAX_READ_NODE_COUNT), "the query has too many steps");
    }

    void rewritePlan(List<PlanNode> plan, PlanUsage usage) {
        new PlanRewriter(
                        features.getPathMode(),
                        hasSack() || features.isRandom,
                        isMutating,
                        features.hasDrop,
                        features.listSelectableNames())
                .rewritePlan(plan, usage);
    }

    private QueryPlan buildPlan(List<Statement> statements, KeyDemand resultKeys) {
        for (Statement statement : statements) {
            features.addTraversal(statement.bytecode());
            for (Instruction source : statement.bytecode().getSourceInstructions()) {
                currentStep = source.getOperator();
                requireSupport(
                        currentStep.equals("withSack") && statements.size() == 1,
                        "the executor lacks this source option");
                initialSack = Arguments.toScalar(Arguments.getOnlyArgument(source));
            }
        }
        if (!features.aggregateKeys.isEmpty()) {
            currentStep = "aggregate";
            requireSupport(
                    statements.size() == 1
                            && !isMutating
                            && !features.isRandom
                            && Collections.disjoint(features.aggregateKeys, features.stepLabels),
                    "the request writes, draws random traversers, has several statements, or has a step label with its name");
        }
        List<List<PlanNode>> plans = new ArrayList<>(statements.size());
        QueryPlan.Report report = QueryPlan.Report.RESULTS;
        for (Statement statement : statements) {
            boolean isLast = plans.size() == statements.size() - 1;
            List<Instruction> steps = statement.bytecode().getStepInstructions();
            currentStep = statement.asString() ? "toString" : "g";
            requireSupport(
                    !steps.isEmpty() && (isLast || statement.terminal() != Statement.Terminal.NONE),
                    "a statement does not run");
            if (statement.terminal() == Statement.Terminal.EXPLAIN) {
                report = QueryPlan.Report.EXPLANATION;
            } else if (steps.size() > 1
                    && steps.getLast().getOperator().equals("profile")
                    && steps.getLast().getArguments().length == 0) {
                report = QueryPlan.Report.PROFILE;
                steps = steps.subList(0, steps.size() - 1);
            }
            requireSupport(isLast || report == QueryPlan.Report.RESULTS, "the report on a statement is not used");
            requireSupport(
                    !statement.asString() || report == QueryPlan.Report.EXPLANATION, "the result is converted to text");
            List<PlanNode> suffix = report == QueryPlan.Report.RESULTS ? translateTerminal(statement) : List.of();
            plans.add(buildStatement(
                    steps, isLast ? suffix : Plans.concatenate(suffix, List.of(new Discard())), resultKeys));
        }
        boolean suppliesVertexId = isMutating
                && plans.stream()
                        .anyMatch(plan -> Plans.containsNode(
                                plan,
                                node -> node instanceof PlanNode.AddVertex add
                                        && add.template().id() != null));
        return new QueryPlan(
                plans, isMutating, features.getPathMode(), initialSack, literalIds, suppliesVertexId, report);
    }

    private List<PlanNode> buildStatement(List<Instruction> steps, List<PlanNode> suffix, KeyDemand resultKeys) {
        currentStep = steps.getFirst().getOperator();
        switch (currentStep) {
            case "V", "E", "union", "inject", "call", "addV", "addE", "mergeV", "mergeE" -> {}
            default -> throw new UnsupportedStepException("the executor lacks this start step");
        }
        List<PlanNode> plan = new PlanBuilder(this, steps, null).buildNodes();
        requireSupport(
                !isMutating
                        || !Plans.containsNode(plan, PlanNode.Drop.class::isInstance)
                        || !Plans.containsNode(plan, QueryCompiler::addsSuppliedId),
                "the statement may add an element with the id of one that it drops");
        plan.addAll(suffix);
        rewritePlan(plan, new PlanUsage(true, false, PlanNode.UNBOUNDED, resultKeys));
        currentStep = "E";
        requireSupport(
                !isMutating || !Plans.containsNode(plan, QueryCompiler::isPlainEdgeSearch),
                "it searches for edges by literal conditions in a query that writes");
        return plan;
    }

    /** The fallback has the same access path for such a search. */
    private static boolean isPlainEdgeSearch(PlanNode node) {
        return node instanceof PlanNode.EdgeScan scan
                && scan.correlations().isEmpty()
                && scan.disjunctions().isEmpty();
    }

    /** The executor identifies an element by its id, so it cannot distinguish a dropped element from its replacement. */
    private static boolean addsSuppliedId(PlanNode node) {
        return switch (node) {
            case PlanNode.AddVertex add -> add.template().id() != null;
            case PlanNode.AddEdge add -> add.template().id() != null;
            case PlanNode.MergeVertex merge -> merge.onCreate().id() != null;
            case PlanNode.MergeEdge merge -> merge.onCreate().id() != null;
            case PlanNode.ComputedMerge _ -> true;
            default -> false;
        };
    }

    /** Returns the steps that compute the value of the terminal method. A collection or a map is sent as its items. */
    private List<PlanNode> translateTerminal(Statement statement) {
        currentStep = statement.terminal() == Statement.Terminal.NEXT_COUNT ? "next" : "toBulkSet";
        return switch (statement.terminal()) {
            case NONE, TO_LIST, EXPLAIN -> List.of();
            case NEXT ->
                List.of(
                        new Range(0, 1),
                        new Reduce(Reduction.FOLD),
                        new Unfold("next", results -> unfoldFirst(results, true)));
            case TRY_NEXT ->
                List.of(
                        new Range(0, 1),
                        new Reduce(Reduction.FOLD),
                        new Unfold("tryNext", results -> unfoldFirst(results, false)));
            case NEXT_COUNT -> {
                requireSupport(statement.count() > 0, "no result is requested");
                yield List.of(new Range(0, statement.count()));
            }
            case HAS_NEXT ->
                List.of(
                        new Range(0, 1),
                        new Reduce(Reduction.COUNT),
                        new Compute("hasNext", Long.valueOf(1)::equals, true));
            case TO_SET -> List.of(new Dedup(List.of(), false));
            case TO_BULK_SET -> throw new UnsupportedStepException("the executor lacks this terminal method");
        };
    }

    private static Collection<?> unfoldFirst(@Nullable Object folded, boolean isRequired) {
        Collection<?> results = Values.getItems(folded);
        if (results.isEmpty() && isRequired) {
            throw new EvaluationException("next() was called on a traversal without results");
        }
        Object first = results.isEmpty() ? null : results.iterator().next();
        if (first instanceof Collection || first instanceof Map) {
            return Values.getItems(first);
        }
        return first == null && !isRequired ? List.of() : results;
    }
}
