package io.stratagraph.query.fallback.process;

import static io.stratagraph.query.fallback.process.AdjacencyPlanner.OPAQUE_FILTER;

import io.stratagraph.query.plan.EdgeFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.ResultUse;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.transaction.EdgeTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.IdentityTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.TokenTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.lambda.ValueTraversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.BranchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.OptionalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.RepeatStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.branch.UnionStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AndStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.ConnectiveStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DiscardStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DropStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.FilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NotStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.OrStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.RangeGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TailGlobalStepContract;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TraversalFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CoalesceStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.CountGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.GraphStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.IdStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MaxGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MeanGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MinGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.ScalarMapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.SumGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.IdentityStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Graph;

/** Describes the steps after a read of edges as the plan nodes that {@link EdgeFilters} evaluates. */
final class EdgeFilterTranslator {
    /** Stands for a step that {@link EdgeFilters} does not evaluate. */
    private static final PlanNode OPAQUE_STEP = new PlanNode.Discard();

    private static final Set<String> REGEX_PREDICATES = Set.of("regex", "notRegex");

    private EdgeFilterTranslator() {}

    static EdgeTest translateLaterSteps(VertexStep<?> read) {
        boolean readsOneList = read.getDirection() != Direction.BOTH && hasSingleInput(read);
        return EdgeFilters.of(translateSteps(read.getNextStep()), readsOneList).withUse(findUse(read.getTraversal()));
    }

    /** Returns whether at most one traverser provably reaches {@code step} between two resets of its traversal. */
    private static boolean hasSingleInput(Step<?, ?> step) {
        Step<?, ?> previous = step.getPreviousStep();
        return switch (previous) {
            case EmptyStep<?, ?> _ ->
                step.getTraversal().isRoot()
                        || step.getTraversal().getParent().getGlobalChildren().isEmpty();
            case GraphStep<?, ?> start -> start.getIds().length == 1 && hasSingleInput(start);
            case FilterStep<?> _, NoOpBarrierStep<?> _, IdentityStep<?> _, ScalarMapStep<?, ?> _ ->
                hasSingleInput(previous);
            default -> false;
        };
    }

    private static ResultUse findUse(Traversal.Admin<?, ?> traversal) {
        Step<?, ?> parent = traversal.getParent().asStep();
        if (parent instanceof TraversalFilterStep || parent instanceof ConnectiveStep) {
            return ResultUse.EXISTENCE;
        }
        for (;
                !(parent instanceof EmptyStep);
                parent = parent.getTraversal().getParent().asStep()) {
            if (isCondition(parent)) {
                return ResultUse.CONDITION;
            }
            for (Step<?, ?> step = parent.getNextStep(); !(step instanceof EmptyStep); step = step.getNextStep()) {
                if (StepEffects.containsStep(step, EdgeFilterTranslator::isCondition)) {
                    return ResultUse.CONDITION;
                }
            }
        }
        return ResultUse.CLIENT;
    }

    /** Corresponds to {@link ResultUse#isCondition}. */
    private static boolean isCondition(Step<?, ?> step) {
        return switch (step) {
            case RangeGlobalStepContract<?> _,
                    TailGlobalStepContract<?> _,
                    DedupGlobalStep<?> _,
                    DiscardStep<?> _,
                    DropStep<?> _,
                    UnionStep<?, ?> _ -> false;
            case FilterStep<?> _, CoalesceStep<?, ?> _, OptionalStep<?> _, BranchStep<?, ?, ?> _ -> true;
            case RepeatStep<?> loop ->
                loop.getLocalChildren().stream()
                        .anyMatch(test -> !test.getSteps().isEmpty());
            default -> false;
        };
    }

    /** Adds the nodes for {@code step}, which {@link EdgeFilters} does not evaluate. */
    private static void addOpaqueStep(Step<?, ?> step, List<PlanNode> nodes) {
        nodes.add(OPAQUE_STEP);
        if (StepEffects.containsStep(step, EdgeFilterTranslator::isCondition)) {
            nodes.add(OPAQUE_FILTER);
        }
    }

    private static List<PlanNode> translateSteps(Step<?, ?> first) {
        List<PlanNode> nodes = new ArrayList<>();
        for (Step<?, ?> step = first; !(step instanceof EmptyStep); step = step.getNextStep()) {
            PlanNode endpoint = AdjacencyPlanner.findEndpoint(step);
            if (endpoint != null) {
                nodes.add(endpoint);
            } else if (StepEffects.hasEffects(step)) {
                addOpaqueStep(step, nodes);
            } else {
                addStep(step, nodes);
            }
        }
        return nodes;
    }

    @SuppressWarnings("unchecked")
    private static void addStep(Step<?, ?> step, List<PlanNode> nodes) {
        switch (step) {
            case HasStep<?> has ->
                has.getHasContainers().forEach(container -> nodes.add(translateContainer(container)));
            case IsStep<?> test
            when !hasRegex(test.getPredicate()) -> nodes.add(new PlanNode.Test("is", (P<Object>) test.getPredicate()));
            case NotStep<?> _, OrStep<?> _ ->
                nodes.add(new PlanNode.Exists(translateChildren(step), step instanceof NotStep));
            case TraversalFilterStep<?> _, AndStep<?> _ ->
                translateChildren(step).forEach(child -> nodes.add(new PlanNode.Exists(List.of(child), false)));
            case PropertiesStep<?> read
            when read.getReturnType().forValues()
                    && read.getPropertyKeys().length == 1
                    && read.getPropertyKeys()[0] != null ->
                nodes.add(new PlanNode.ReadProperties(PropertyView.VALUES, List.of(read.getPropertyKeys())));
            case IdStep<?> _ -> nodes.add(new PlanNode.Identify());
            case IdentityStep<?> _, NoOpBarrierStep<?> _ -> {}
            // The direction of a sort does not matter.
            case OrderGlobalStep<?, ?> _ ->
                nodes.add(new PlanNode.Sort(translateOperands(step), List.of(), null, PlanNode.UNBOUNDED));
            case DedupGlobalStep<?> dedup ->
                nodes.add(new PlanNode.Dedup(
                        dedup.getScopeKeys().isEmpty() ? translateOperands(step) : List.of(List.of(OPAQUE_STEP)),
                        false));
            case RangeGlobalStepContract<?> range ->
                nodes.add(new PlanNode.Range(
                        range.getLowRange(), range.getHighRange() < 0 ? PlanNode.UNBOUNDED : range.getHighRange()));
            case TailGlobalStepContract<?> tail -> nodes.add(new PlanNode.Tail(tail.getLimit()));
            case CountGlobalStep<?> _,
                    SumGlobalStep<?> _,
                    MeanGlobalStep<?, ?> _,
                    MinGlobalStep<?> _,
                    MaxGlobalStep<?> _ -> nodes.add(new PlanNode.Reduce(Reduction.COUNT));
            case FilterStep<?> _ when isCondition(step) -> nodes.add(OPAQUE_FILTER);
            default -> addOpaqueStep(step, nodes);
        }
    }

    private static List<List<PlanNode>> translateChildren(Step<?, ?> parent) {
        return ((TraversalParent) parent)
                .getLocalChildren().stream()
                        .map(EdgeFilterTranslator::translateChild)
                        .toList();
    }

    /** A token or the identity has a result for every input, as {@code id()} has. */
    private static List<List<PlanNode>> translateOperands(Step<?, ?> parent) {
        return ((TraversalParent) parent)
                .getLocalChildren().stream()
                        .map(child ->
                                (Object) child instanceof TokenTraversal || (Object) child instanceof IdentityTraversal
                                        ? List.<PlanNode>of(new PlanNode.Identify())
                                        : translateChild(child))
                        .toList();
    }

    private static List<PlanNode> translateChild(Traversal.Admin<?, ?> child) {
        if (child instanceof ValueTraversal<?, ?> value && value.getPropertyKey() != null) {
            return List.of(new PlanNode.ReadProperties(PropertyView.VALUES, List.of(value.getPropertyKey())));
        }
        return child.getSteps().isEmpty() ? List.of(OPAQUE_STEP) : translateSteps(child.getStartStep());
    }

    @SuppressWarnings("unchecked")
    private static PlanNode translateContainer(HasContainer container) {
        Conditions conditions = Conditions.translate(List.of(container));
        if (conditions.exact()) {
            return new PlanNode.Has(ElementFilter.ofPushdown(conditions.labels(), conditions.filters())
                    .withIds(conditions.ids() == null ? null : Set.copyOf(conditions.getDistinctIds())));
        }
        String key = container.getKey();
        if (key == null || Graph.Hidden.isHidden(key) || hasRegex(container.getPredicate())) {
            return OPAQUE_FILTER;
        }
        ElementFilter.KeyTest test = new ElementFilter.KeyTest(key, (P<Object>) container.getPredicate());
        return new PlanNode.Has(new ElementFilter(List.of(), List.of(), null, List.of(), List.of(test)));
    }

    /** A match can take too long for the event loop, on which the filters are evaluated. */
    private static boolean hasRegex(P<?> predicate) {
        return switch (predicate) {
            case ConnectiveP<?> connective ->
                connective.getPredicates().stream().anyMatch(EdgeFilterTranslator::hasRegex);
            case NotP<?> negation -> hasRegex(negation.negate());
            default -> REGEX_PREDICATES.contains(predicate.getPredicateName());
        };
    }
}
