package io.stratagraph.query.plan.rewrite;

import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.KeyDemand;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Branch;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Correlation;
import io.stratagraph.query.plan.PlanNode.EndCondition;
import io.stratagraph.query.plan.PlanNode.Endpoint;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Expand;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Search;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.ConstantFunction;
import io.stratagraph.query.plan.value.OperandRelation;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.jspecify.annotations.Nullable;

/**
 * Tells a search, or a read of edges, which values of its input row the later conditions compare its results with. The read may then
 * look those up. The conditions stay and decide the result, so the read only has to return a superset.
 *
 * <p>A condition counts if every row passes it before any write, any step with state other than a sort, and any other read.
 */
final class LookupRules {
    /** The conditions that are known of one path through the later steps. */
    private final List<Correlation> correlations = new ArrayList<>();

    /** Each is a list of alternatives. */
    private final List<List<EndCondition>> endConditions = new ArrayList<>();

    private final PlanRewriter query;

    /** Null if the source is a search. */
    private final @Nullable ExpansionDraft expansion;

    private LookupRules(PlanRewriter query, @Nullable ExpansionDraft expansion) {
        this.query = query;
        this.expansion = expansion;
    }

    static void planLookups(List<PlanNode> plan, PlanRewriter query) {
        for (int index = 0; index + 1 < plan.size(); index++) {
            List<PlanNode> laterSteps = plan.subList(index + 1, plan.size());
            if (plan.get(index) instanceof Search search && Plans.containsNode(laterSteps, Where.class::isInstance)) {
                plan.set(
                        index,
                        search.withCorrelations(new LookupRules(query, null).visitSource(laterSteps).correlations));
            } else if (plan.get(index) instanceof PlanNode.EdgeScan scan) {
                plan.set(
                        index,
                        scan.withCorrelations(new LookupRules(query, null).visitSource(laterSteps).correlations));
            } else if (plan.get(index) instanceof Expand expand
                    && readsWholeLists(expand)
                    && Plans.containsNode(laterSteps, Filter.class::isInstance)) {
                ExpansionDraft draft = new ExpansionDraft(expand);
                draft.endConditions =
                        new LookupRules(query, draft).visitSource(laterSteps).selectEndConditions();
                plan.set(index, draft.endConditions.equals(expand.endConditions()) ? expand : draft.toNode());
            }
        }
    }

    static boolean readsWholeLists(Expand expand) {
        AdjacencyQuery read = expand.getQuery();
        return expand.bound() == null
                && read.neighbor() == null
                && read.limit() == AdjacencyQuery.NO_LIMIT
                && read.output() != AdjacencyQuery.Output.COUNT;
    }

    private LookupRules visitSource(List<PlanNode> laterSteps) {
        visitSteps(laterSteps, new ValueTracker(query.stepLabels(), KeyDemand.NONE));
        return this;
    }

    /** Prefers known vertices to a filter, which may have no unique index. */
    private List<EndCondition> selectEndConditions() {
        return endConditions.stream()
                .min(Comparator.comparing(alternatives -> alternatives.stream()
                        .anyMatch(condition -> condition.operand().isEmpty()
                                && condition.filter().ids() == null)))
                .orElse(List.of());
    }

    private void visitSteps(List<PlanNode> steps, ValueTracker tracker) {
        for (PlanNode node : steps) {
            if (node instanceof Sort && !query.isMutating()) {
                continue;
            }
            if (node instanceof Apply || (node instanceof Branch branch && branch.selector() == null)) {
                visitAlternatives(node.children(), tracker);
            }
            if (!ValueTracker.canFollow(node)) {
                return;
            }
            switch (node) {
                case Where where -> visitComparison(where, tracker);
                case Has has
                when has.filter().ids() != null || testsEquality(has.filter()) ->
                    addEndCondition(tracker.getCurrent(), has.filter(), List.of());
                case Test test
                when tracker.getCurrent() instanceof ValueTracker.Id id -> visitIdTest(test, id.element());
                case Exists exists when !exists.isNegated() -> visitAlternatives(exists.children(), tracker);
                default -> {}
            }
            tracker.advance(node);
        }
    }

    private static boolean testsEquality(ElementFilter filter) {
        return filter.filters().stream()
                .flatMap(condition -> condition.predicates().stream())
                .anyMatch(predicate -> predicate.operator() == Operator.EQ || predicate.operator() == Operator.WITHIN);
    }

    private void visitIdTest(Test test, ValueTracker.Origin element) {
        List<@Nullable Object> ids =
                test.predicate() instanceof P<?> predicate ? PropertyFilters.tryEnumerate(predicate) : null;
        if (ids != null) {
            addEndCondition(
                    element, ElementFilter.ALL, List.of(new Compute("constant", new ConstantFunction(ids), true)));
        }
    }

    private void visitAlternatives(List<List<PlanNode>> alternatives, ValueTracker tracker) {
        // A later step such as count() can have a result although a condition failed.
        if (alternatives.isEmpty()
                || !alternatives.stream()
                        .flatMap(List::stream)
                        .allMatch(node ->
                                ValueTracker.canFollow(node) || node instanceof Expand || node instanceof Range)) {
            return;
        }
        if (alternatives.size() == 1) {
            visitSteps(alternatives.getFirst(), tracker.openChild());
            return;
        }
        List<LookupRules> results = new ArrayList<>();
        for (List<PlanNode> alternative : alternatives) {
            results.add(new LookupRules(query, expansion));
            results.getLast().visitSteps(alternative, tracker.openChild());
        }
        if (results.stream().noneMatch(result -> result.endConditions.isEmpty())) {
            endConditions.add(results.stream()
                    .flatMap(result -> result.selectEndConditions().stream())
                    .toList());
        }
        List<Correlation> union = results.stream()
                .flatMap(result -> result.correlations.stream()
                        .filter(found -> found.key() != null && !found.isAlternative())
                        .limit(1))
                .toList();
        if (union.size() == alternatives.size() && correlations.stream().noneMatch(Correlation::isAlternative)) {
            union.forEach(
                    found -> correlations.add(new Correlation(found.key(), found.operator(), found.operand(), true)));
        }
    }

    private void visitComparison(Where where, ValueTracker tracker) {
        Operator operator = findOperator(where);
        if (operator == null) {
            return;
        }
        ValueTracker.Origin left = tracker.evaluateOperand(where.children().getFirst());
        ValueTracker.Origin right = where.children().getFirst().isEmpty()
                ? tracker.evaluateComparand(where.children().getLast())
                : tracker.evaluateOperand(where.children().getLast());
        if (right instanceof ValueTracker.Input input) {
            addComparison(left, operator, input);
        } else if (left instanceof ValueTracker.Input input && operator != Operator.WITHIN) {
            addComparison(right, swapOperands(operator), input);
        }
    }

    private void addComparison(ValueTracker.Origin subject, Operator operator, ValueTracker.Input input) {
        List<PlanNode> operand = Plans.concatenate(
                input.operand(),
                List.of(
                        operator == Operator.WITHIN
                                ? new Compute(
                                        "members",
                                        members -> CanonicalValues.ignoreBulk(
                                                Values.castValue(members, Collection.class, "within()")),
                                        true)
                                : new Reduce(Reduction.FOLD)));
        Operator relation = operator == Operator.WITHIN ? Operator.EQ : operator;
        ValueTracker.Origin element = subject instanceof ValueTracker.Id id ? id.element() : subject;
        if (subject instanceof ValueTracker.Property property) {
            correlations.add(new Correlation(property.key(), relation, operand, false));
        } else if (relation == Operator.EQ && expansion != null) {
            addEndCondition(element, ElementFilter.ALL, operand);
        } else if (relation == Operator.EQ && element instanceof ValueTracker.Source) {
            correlations.add(new Correlation(null, relation, operand, false));
        }
    }

    private void addEndCondition(ValueTracker.Origin element, ElementFilter filter, List<PlanNode> operand) {
        if (expansion == null) {
            return;
        }
        if (expansion.output == AdjacencyQuery.Output.NEIGHBORS && element instanceof ValueTracker.Source) {
            endConditions.add(List.of(new EndCondition(filter, operand, false)));
        } else if (expansion.output == AdjacencyQuery.Output.EDGES && element instanceof ValueTracker.End end) {
            boolean isOtherEnd = !end.isEither() && expansion.movesToNeighbor(new Endpoint(end.end()));
            if (isOtherEnd || end.isEither() || expansion.directions.size() > 1) {
                endConditions.add(List.of(new EndCondition(filter, operand, !isOtherEnd)));
            }
        }
    }

    private static @Nullable Operator findOperator(Where where) {
        if (where.test() instanceof OperandRelation relation) {
            return relation == OperandRelation.MEMBERSHIP ? Operator.WITHIN : Operator.EQ;
        }
        return switch (where.comparison()) {
            case eq -> Operator.EQ;
            case lt -> Operator.LT;
            case lte -> Operator.LTE;
            case gt -> Operator.GT;
            case gte -> Operator.GTE;
            case null, default -> null;
        };
    }

    private static Operator swapOperands(Operator operator) {
        return switch (operator) {
            case LT -> Operator.GT;
            case LTE -> Operator.GTE;
            case GT -> Operator.LT;
            case GTE -> Operator.LTE;
            default -> operator;
        };
    }
}
