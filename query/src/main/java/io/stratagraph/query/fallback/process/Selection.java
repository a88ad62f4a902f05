package io.stratagraph.query.fallback.process;

import io.stratagraph.model.query.Disjunction;
import io.stratagraph.query.language.PropertyFilters;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Step;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;
import org.apache.tinkerpop.gremlin.process.traversal.step.TraversalParent;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.AndStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.ConnectiveStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.DedupGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.FilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.HasStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.IsStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.NotStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.OrStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.PathFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.TraversalFilterStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WherePredicateStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.filter.WhereTraversalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.EdgeVertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MapStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.MatchStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.NoOpBarrierStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.OrderGlobalStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.PropertiesStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.map.VertexStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.sideEffect.IdentityStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.EmptyStep;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.HasContainer;
import org.apache.tinkerpop.gremlin.process.traversal.util.OrP;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * What the filters and the sort after a read require of its elements. The steps stay where they are: an element that
 * fails one filter of the run is discarded wherever that filter stands, and no other step of the run depends on it.
 */
final class Selection {
    /** Every element that passes the run passes these. */
    final List<HasContainer> containers = new ArrayList<>();

    /** The filters of the run that {@code containers} do not express completely. */
    final List<Step<?, ?>> residualSteps = new ArrayList<>();

    final List<Step<?, ?>> sorts = new ArrayList<>();
    private Step<?, ?> nextStep;

    /** Analyzes the longest run that begins with {@code first}, in a condition or where no write runs between two of its results. */
    Selection(Step<?, ?> first) {
        this(first, false);
    }

    /**
     * Analyzes the longest run that begins with {@code first}.
     *
     * @param isMutating whether the query writes. A barrier, a sort or {@code dedup()} then determines which writes a later filter
     *     sees, and so ends the run.
     */
    Selection(Step<?, ?> first, boolean isMutating) {
        for (nextStep = first; !(isMutating && !sorts.isEmpty()); nextStep = nextStep.getNextStep()) {
            boolean isBarrier = nextStep instanceof NoOpBarrierStep;
            if ((isMutating && (isBarrier || nextStep instanceof DedupGlobalStep))
                    || !(isBarrier || nextStep instanceof IdentityStep || addStep(nextStep))) {
                break;
            }
        }
    }

    /** Returns the first step after the run. */
    Step<?, ?> getNextStep() {
        return nextStep;
    }

    /** Returns whether the run passes exactly the elements that pass {@link #containers}, in their order. */
    boolean isExact() {
        return residualSteps.isEmpty() && sorts.isEmpty();
    }

    /** Returns the sort step if the run is exact apart from it, or else null. */
    @Nullable
    Step<?, ?> getOnlySort() {
        return residualSteps.isEmpty() && sorts.size() == 1 ? sorts.getFirst() : null;
    }

    /**
     * Adds the conditions that a {@code match()} after the run puts on its start variable. The run must follow the first
     * step of the query, so that no earlier step has bound a variable.
     */
    void addMatchConditions() {
        if (!(nextStep instanceof MatchStep<?, ?> match)
                || match.getConnective() != ConnectiveStep.Connective.AND
                || StepEffects.hasEffects(match)) {
            return;
        }
        Set<String> variables = new HashSet<>();
        for (Step<?, ?> step = match.getPreviousStep(); !(step instanceof EmptyStep); step = step.getPreviousStep()) {
            variables.addAll(step.getLabels());
        }
        if (Collections.disjoint(variables, match.getMatchStartLabels())) {
            variables.add(MatchStep.Helper.computeStartLabel(match.getGlobalChildren()));
        }
        for (Traversal.Admin<?, ?> pattern : match.getGlobalChildren()) {
            if (pattern.getStartStep() instanceof MatchStep.MatchStartStep start
                    && start.getSelectKey().filter(variables::contains).isPresent()) {
                containers.addAll(new Selection(start.getNextStep()).getResultConditions());
            }
        }
    }

    /** Returns disjunctions that every element meets that passes the run. */
    List<Disjunction> findDisjunctions() {
        List<Disjunction> disjunctions = new ArrayList<>();
        containers.stream()
                .filter(container -> container.getKey() != null && !Graph.Hidden.isHidden(container.getKey()))
                .flatMap(container -> PropertyFilters.findDisjunction(container.getKey(), container.getPredicate()))
                .forEach(disjunctions::add);
        for (Step<?, ?> step : residualSteps) {
            if (step instanceof OrStep<?> union) {
                disjunctions.add(new Disjunction(union.getLocalChildren().stream()
                        .map(Selection::toAlternative)
                        .toList()));
            } else if (step instanceof TraversalFilterStep || step instanceof AndStep) {
                ((TraversalParent) step)
                        .getLocalChildren()
                        .forEach(child ->
                                disjunctions.addAll(toAlternative(child).disjunctions()));
            }
        }
        return disjunctions;
    }

    private static Disjunction.Alternative toAlternative(Traversal.Admin<?, ?> condition) {
        Selection operand = new Selection(condition.getStartStep());
        if (!(operand.nextStep instanceof EmptyStep)) {
            return new Disjunction.Alternative(List.of(), List.of(), List.of());
        }
        Conditions conditions = Conditions.translate(operand.containers);
        return new Disjunction.Alternative(conditions.labels(), conditions.filters(), operand.findDisjunctions());
    }

    private boolean addStep(Step<?, ?> step) {
        if (StepEffects.hasEffects(step)) {
            return false;
        }
        switch (step) {
            case HasStep<?> has -> containers.addAll(has.getHasContainers());
            case TraversalFilterStep<?> _, AndStep<?> _ -> addConjunction(step);
            case OrStep<?> disjunction -> addDisjunction(disjunction);
            case OrderGlobalStep<?, ?> _ -> sorts.add(step);
            case NotStep<?> _, WhereTraversalStep<?> _, WherePredicateStep<?> _, PathFilterStep<?> _, IsStep<?> _ ->
                residualSteps.add(step);
            default -> {
                return StepPatterns.isPlainDedup(step) && residualSteps.add(step);
            }
        }
        return true;
    }

    private void addConjunction(Step<?, ?> step) {
        boolean isExpressed = true;
        for (Traversal.Admin<?, ?> child : ((TraversalParent) step).getLocalChildren()) {
            Selection operand = new Selection(child.getStartStep());
            containers.addAll(operand.getResultConditions());
            isExpressed &= operand.isWholeCondition();
        }
        if (!isExpressed) {
            residualSteps.add(step);
        }
    }

    /** Expresses alternatives that each test the same key once. */
    @SuppressWarnings("unchecked")
    private void addDisjunction(OrStep<?> step) {
        List<P<Object>> predicates = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        for (Traversal.Admin<?, ?> child : step.getLocalChildren()) {
            Selection operand = new Selection(child.getStartStep());
            if (operand.isWholeCondition() && operand.containers.size() == 1) {
                keys.add(operand.containers.getFirst().getKey());
                predicates.add((P<Object>) operand.containers.getFirst().getPredicate());
            }
        }
        if (keys.size() == 1 && predicates.size() == step.getLocalChildren().size()) {
            String key = keys.iterator().next();
            P<Object> union = predicates.size() == 1 ? predicates.getFirst() : new OrP<>(predicates);
            containers.add(
                    T.id.getAccessor().equals(key) ? new StrictIdContainer(union) : new HasContainer(key, union));
        } else {
            residualSteps.add(step);
        }
    }

    /** Returns the conditions without which the whole traversal has no result. A later {@code count()} always has one. */
    private List<HasContainer> getResultConditions() {
        Step<?, ?> step = nextStep;
        while (step instanceof FilterStep
                || step instanceof MapStep
                || step instanceof VertexStep
                || step instanceof EdgeVertexStep
                || step instanceof PropertiesStep) {
            step = StepPatterns.skipBarriers(step.getNextStep());
        }
        return step instanceof EmptyStep || step instanceof MatchStep.MatchEndStep ? containers : List.of();
    }

    /** Returns whether the run is exact, tests something and reaches the end of its traversal. */
    boolean isWholeCondition() {
        return isExact() && !containers.isEmpty() && nextStep instanceof EmptyStep;
    }
}
