package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.CanonicalPredicate;
import io.stratagraph.query.language.CountPredicates;
import io.stratagraph.query.plan.ElementFilter;
import io.stratagraph.query.plan.PathMode;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Apply;
import io.stratagraph.query.plan.PlanNode.Barrier;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.Filter;
import io.stratagraph.query.plan.PlanNode.Has;
import io.stratagraph.query.plan.PlanNode.Label;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Where;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.value.OperandRelation;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.Contains;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.util.AndP;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.process.traversal.util.OrP;
import org.jspecify.annotations.Nullable;

/** Translates {@code where}, {@code filter}, {@code not}, {@code and} and {@code or}. */
final class ConditionBuilder {
    /** Step labels that no query can name. */
    private static final String INPUT_LABEL = "~input";

    private static final String EXPECTED_LABEL = "~expected";

    private final PlanBuilder builder;

    ConditionBuilder(PlanBuilder builder) {
        this.builder = builder;
    }

    void addStep(Instruction step) {
        Object[] arguments = step.getArguments();
        requireSupport(arguments.length > 0, "it is an infix operator outside a condition");
        switch (step.getOperator()) {
            case "not" -> builder.nodes.add(new Exists(List.of(buildCondition(Arguments.getOnlyArgument(step))), true));
            case "and" -> Arrays.asList(arguments).forEach(argument -> addCondition(buildCondition(argument)));
            case "or" ->
                builder.nodes.add(translateDisjunction(
                        Arrays.stream(arguments).map(PlanBuilder::getSteps).toList()));
            case "filter" -> addCondition(buildCondition(Arguments.getOnlyArgument(step)));
            default -> {
                if (arguments.length <= 2 && arguments[arguments.length - 1] instanceof P<?> predicate) {
                    addComparison(arguments.length == 1 ? null : Arguments.toKey(arguments[0]), predicate);
                } else {
                    addPattern(requireType(Arguments.getOnlyArgument(step), Bytecode.class));
                }
            }
        }
    }

    /** Builds a child traversal of which only the existence of a result is used. */
    List<PlanNode> buildCondition(@Nullable Object argument) {
        return buildConnectives(PlanBuilder.getSteps(argument));
    }

    private List<PlanNode> buildConnectives(List<Instruction> steps) {
        List<List<Instruction>> alternatives = splitAtInfix(steps, "or");
        if (alternatives.size() > 1) {
            return List.of(translateDisjunction(alternatives));
        }
        List<List<Instruction>> conjuncts = splitAtInfix(steps, "and");
        if (conjuncts.size() > 1) {
            return conjuncts.stream()
                    .<PlanNode>map(conjunct -> new Exists(List.of(buildConnectives(conjunct)), false))
                    .toList();
        }
        return builder.requireNoWrite(
                builder.buildChild(limitFinalCount(steps), List.of(), PlanUsage.OPERAND, builder));
    }

    private static List<List<Instruction>> splitAtInfix(List<Instruction> steps, String operator) {
        List<List<Instruction>> parts = new ArrayList<>(1);
        int start = 0;
        for (int index = 0; index < steps.size(); index++) {
            if (steps.get(index).getArguments().length == 0
                    && steps.get(index).getOperator().equals(operator)) {
                parts.add(steps.subList(start, index));
                start = index + 1;
            }
        }
        parts.add(start == 0 ? steps : steps.subList(start, steps.size()));
        // TinkerPop ends an operand at a start step, and moves step labels to the connective.
        requireSupport(
                start == 0
                        || (parts.stream().noneMatch(List::isEmpty)
                                && steps.stream()
                                        .map(Instruction::getOperator)
                                        .noneMatch(Set.of("as", "V", "E")::contains)),
                "an operand of an infix operator is empty, or has a step label or a start step");
        return parts;
    }

    /** Lets a test such as {@code inE().count().is(lt(100))} stop counting at a supernode, without changing its outcome. */
    private static List<Instruction> limitFinalCount(List<Instruction> steps) {
        int countIndex = steps.size() - 2;
        if (countIndex < 1
                || !steps.get(countIndex).getOperator().equals("count")
                || steps.get(countIndex).getArguments().length > 0
                || steps.get(countIndex - 1).getOperator().equals("limit")
                || !steps.getLast().getOperator().equals("is")) {
            return steps;
        }
        Long limit = CountPredicates.findCountLimit(Arguments.getOnlyArgument(steps.getLast()));
        if (limit == null) {
            return steps;
        }
        Bytecode range = new Bytecode();
        range.addStep("limit", limit);
        List<Instruction> limited = new ArrayList<>(steps);
        limited.addAll(countIndex, range.getStepInstructions());
        return limited;
    }

    /** The leading filters of a condition become part of its parent, where the reads before them can take them over. */
    private void addCondition(List<PlanNode> condition) {
        int filterCount = 0;
        // A reduction has a result even for a row that those filters drop.
        boolean hasBarrier = condition.stream().anyMatch(node -> node instanceof Barrier);
        while (!hasBarrier && filterCount < condition.size() && condition.get(filterCount) instanceof Filter) {
            builder.nodes.add(condition.get(filterCount++));
        }
        if (filterCount < condition.size()) {
            builder.nodes.add(new Exists(List.of(condition.subList(filterCount, condition.size())), false));
        }
    }

    private PlanNode translateDisjunction(List<List<Instruction>> alternatives) {
        Set<String> keys = new HashSet<>();
        List<P<Object>> predicates = new ArrayList<>();
        for (List<Instruction> steps : alternatives) {
            if (steps.size() == 1
                    && steps.getFirst().getOperator().equals("has")
                    && steps.getFirst().getArguments().length == 2
                    && steps.getFirst().getArguments()[0] instanceof String key) {
                keys.add(Arguments.toKey(key));
                predicates.add(Arguments.toPredicate(steps.getFirst().getArguments()[1]));
            }
        }
        if (keys.size() == 1 && predicates.size() == alternatives.size() && predicates.size() > 1) {
            return new Has(ElementFilters.translateProperty(keys.iterator().next(), new OrP<>(predicates)));
        }
        List<List<PlanNode>> conditions =
                alternatives.stream().map(this::buildConnectives).toList();
        Set<Object> ids = new LinkedHashSet<>();
        for (List<PlanNode> condition : conditions) {
            Set<Object> acceptedIds = condition.size() == 1 && condition.getFirst() instanceof Has has
                    ? has.filter().findExactIds()
                    : null;
            if (acceptedIds == null) {
                return new Exists(conditions, false);
            }
            ids.addAll(acceptedIds);
        }
        return new Has(ElementFilter.ALL.withIds(ids));
    }

    /** Adds {@code where(pattern)}, in which a first step label selects the start, and a last one the expected end. */
    private void addPattern(Bytecode pattern) {
        List<Instruction> steps = PlanBuilder.getSteps(pattern);
        if (!builder.compiler.features.hasLabels || !QueryFeatures.containsStep(ConditionBuilder::isLabel, pattern)) {
            addCondition(buildCondition(pattern));
            return;
        }
        int start = isLabel(steps.getFirst()) ? 1 : 0;
        int end = steps.size() - (steps.size() > 1 && isLabel(steps.getLast()) ? 1 : 0);
        Bytecode body = new Bytecode();
        body.getStepInstructions().addAll(steps.subList(start, end));
        QueryFeatures bodyFeatures = new QueryFeatures();
        bodyFeatures.addTraversal(body);
        requireSupport(
                start < end && bodyFeatures.getPathMode() == PathMode.NONE,
                "its pattern has an inner step label or reads the path");

        List<PlanNode> condition = new ArrayList<>();
        List<PlanNode> suffix = new ArrayList<>();
        if (end < steps.size()) {
            condition.add(new Label(List.of(INPUT_LABEL)));
            condition.add(selectVariable(steps.getLast()));
            condition.add(new Label(List.of(EXPECTED_LABEL)));
            condition.add(new Select(INPUT_LABEL, Pop.last, true));
            suffix.add(new Where(
                    List.of(List.of(), List.of(new Select(EXPECTED_LABEL, Pop.last, true))),
                    OperandRelation.EQUIVALENCE,
                    null));
        }
        if (start > 0) {
            condition.add(selectVariable(steps.getFirst()));
        }
        if (!suffix.isEmpty() && !QueryFeatures.containsStep(QueryFeatures::isBarrier, body)) {
            // In one plan with the comparison, the last read of the body can seek the expected value.
            condition.addAll(builder.requireNoWrite(
                    builder.buildChild(body.getStepInstructions(), suffix, PlanUsage.OPERAND, builder)));

            addCondition(condition);
            return;
        }
        // The child keeps the expected value in the path, which a reduction in the body would discard.
        condition.add(new Apply(
                List.of(builder.requireNoWrite(
                        builder.buildChild(body, PlanUsage.perInput(suffix.isEmpty() ? 1 : PlanNode.UNBOUNDED)))),
                false));
        condition.addAll(suffix);
        addCondition(condition);
    }

    private static boolean isLabel(Instruction step) {
        return step.getOperator().equals("as");
    }

    private static Select selectVariable(Instruction label) {
        return new Select(Arguments.toKey(Arguments.getOnlyArgument(label)), Pop.last, true);
    }

    /** Adds {@code where([startKey,] predicate)}, whose operands name step labels. */
    private void addComparison(@Nullable String startKey, P<?> predicate) {
        Modulators modulators = new Modulators(builder, Integer.MAX_VALUE);
        List<List<PlanNode>> operands = new ArrayList<>();
        operands.add(
                startKey == null
                        ? modulators.modulateTraverser(0)
                        : modulators.modulateSelection(new Select(startKey, Pop.last, true), 0));
        Predicate<@Nullable Object[]> test = translatePredicate(predicate, modulators, operands);
        requireSupport(modulators.getCount() <= operands.size(), "it has unused modulators");
        Compare comparison =
                predicate instanceof CanonicalPredicate && (Object) predicate.getBiPredicate() instanceof Compare found
                        ? found
                        : null;
        boolean isMembership =
                predicate instanceof CanonicalPredicate && (Object) predicate.getBiPredicate() == Contains.within;
        builder.nodes.add(new Where(operands, isMembership ? OperandRelation.MEMBERSHIP : test::test, comparison));
    }

    /** Adds one operand per step label of {@code predicate}, and returns its test on the values of all operands. */
    private static Predicate<@Nullable Object[]> translatePredicate(
            P<?> predicate, Modulators modulators, List<List<PlanNode>> operands) {
        if (predicate instanceof ConnectiveP<?> connective) {
            Predicate<@Nullable Object[]> test = _ -> connective instanceof AndP;
            for (P<?> part : connective.getPredicates()) {
                Predicate<@Nullable Object[]> partTest = translatePredicate(part, modulators, operands);
                test = connective instanceof AndP ? test.and(partTest) : test.or(partTest);
            }
            return test;
        }
        if (predicate instanceof NotP<?> negation) {
            return translatePredicate(requireType(negation.negate(), CanonicalPredicate.class), modulators, operands)
                    .negate();
        }
        Collection<?> labels = Values.getItems(predicate.getValue());
        requireSupport(labels.size() == 1, "its predicate does not name exactly one step label");
        int index = operands.size();
        operands.add(modulators.modulateSelection(
                new Select(Arguments.toKey(labels.iterator().next()), Pop.last, true), index));
        return switch ((Object) predicate.getBiPredicate()) {
            case Compare comparison -> values -> GremlinValues.testComparison(comparison, values[0], values[index]);
            case Contains membership ->
                values -> OperandRelation.isMember(values[0], values[index]) == (membership == Contains.within);
            default ->
                throw new UnsupportedStepException("its predicate is neither a comparison nor a membership test");
        };
    }
}
