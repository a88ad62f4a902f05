package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.value.EquivalenceMap;
import io.stratagraph.query.language.Reducer;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Exists;
import io.stratagraph.query.plan.PlanNode.MapPath;
import io.stratagraph.query.plan.PlanNode.ReadPath;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.ReadSack;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.TestPath;
import io.stratagraph.query.plan.PlanNode.UpdateSack;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.value.Combiner;
import io.stratagraph.query.plan.value.EvaluationException;
import io.stratagraph.query.plan.value.ListOperation;
import io.stratagraph.query.plan.value.Projection;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.WithOptions;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.jspecify.annotations.Nullable;

/** Translates the steps that compute one value from modulators, step labels, the path or the sack. */
final class ProjectionBuilder {
    private final PlanBuilder builder;

    ProjectionBuilder(PlanBuilder builder) {
        this.builder = builder;
    }

    void addStep(Instruction step) {
        switch (step.getOperator()) {
            case "select" -> addSelect(step.getArguments());
            case "project" -> addProject(Arguments.toNonEmptyKeys(step.getArguments()));
            case "math" ->
                addMath(MathExpression.parseExpression(requireType(Arguments.getOnlyArgument(step), String.class)));
            case "sack" -> addSack(step);
            case "path", "simplePath", "cyclicPath" -> addPath(step);
            default ->
                addListOperation(
                        ListOperation.valueOf(step.getOperator().toUpperCase(Locale.ROOT)),
                        Arguments.getOnlyArgument(step));
        }
    }

    /** Adds {@code valueMap}, with {@code with(WithOptions.tokens)} and {@code by(unfold())} if they follow. */
    void addValueMap(Instruction step) {
        ReadProperties read = (ReadProperties) ValueSteps.translateStep(step);
        Instruction option = builder.steps.nextIf("with");
        if (option != null) {
            requireSupport(
                    WithOptions.tokens.equals(Arguments.getOnlyArgument(option)), "it selects some of the tokens");
            read = new ReadProperties(PropertyView.TOKEN_VALUE_MAP, read.keys());
        }
        Instruction modulator = builder.steps.nextIf("by");
        if (modulator == null) {
            builder.nodes.add(read);
            return;
        }
        builder.compiler.currentStep = "by";
        List<Instruction> steps = PlanBuilder.getSteps(Arguments.getOnlyArgument(modulator));
        requireSupport(
                steps.size() == 1 && steps.getFirst().getOperator().equals("unfold"),
                "the executor lacks this modulator of valueMap()");
        builder.nodes.add(new Combine(
                "valueMap",
                List.of(List.of(read)),
                values -> selectFirstItems((Map<?, ?>) Objects.requireNonNull(values[0])),
                true));
    }

    private static Map<Object, @Nullable Object> selectFirstItems(Map<?, ?> lists) {
        Map<Object, @Nullable Object> items = new LinkedHashMap<>();
        lists.forEach((key, list) -> Values.getItems(list).stream().limit(1).forEach(item -> items.put(key, item)));
        return items;
    }

    private void addSelect(Object[] arguments) {
        if (arguments.length == 1 && arguments[0] instanceof Column column) {
            builder.nodes.add(ValueSteps.createColumn(column));
            return;
        }
        boolean hasPop = arguments.length > 0 && arguments[0] instanceof Pop;
        Pop pop = hasPop ? (Pop) arguments[0] : Pop.last;
        List<String> keys = Arguments.toNonEmptyKeys(hasPop ? Arguments.skipFirst(arguments) : arguments);
        if (keys.size() == 1 && !builder.steps.peekName().equals("by")) {
            builder.nodes.add(new Select(keys.getFirst(), pop, false));
            return;
        }
        Modulators modulators = new Modulators(builder, keys.size());
        List<List<PlanNode>> operands = new ArrayList<>(keys.size());
        for (String key : keys) {
            operands.add(modulators.modulateSelection(new Select(key, pop, false), operands.size()));
        }
        if (keys.size() == 1) {
            // With one key, TinkerPop applies no modulator to null.
            List<PlanNode> modulated = new ArrayList<>(operands.getFirst());
            modulated.add(1, new Test("nonNull", Objects::nonNull));
            operands = List.of(List.of(modulated.getFirst()), modulated);
        }
        Combiner combiner =
                keys.size() == 1 ? values -> values[0] == null ? null : values[1] : new Projection(keys, true);
        builder.nodes.add(new Combine("select", operands, combiner, false));
    }

    private void addProject(List<String> keys) {
        Modulators modulators = new Modulators(builder, keys.size());
        List<List<PlanNode>> operands = new ArrayList<>(keys.size());
        while (operands.size() < keys.size()) {
            operands.add(modulators.modulateTraverser(operands.size()));
        }
        builder.nodes.add(new Combine("project", operands, new Projection(keys, false), true));
    }

    private void addMath(MathExpression expression) {
        Modulators modulators =
                new Modulators(builder, expression.getVariables().size());
        List<List<PlanNode>> operands = new ArrayList<>();
        for (String variable : expression.getVariables()) {
            operands.add(
                    variable.equals("_")
                            ? modulators.modulateTraverser(operands.size())
                            : modulators.modulateSelection(new Select(variable, Pop.last, true), operands.size()));
        }
        builder.nodes.add(new Combine("math", operands, expression, false));
    }

    private void addSack(Instruction step) {
        requireSupport(builder.compiler.hasSack(), "the traversal has no sack");
        if (step.getArguments().length == 0) {
            builder.nodes.add(new ReadSack());
            return;
        }
        BinaryOperator<@Nullable Object> operator = switch (Arguments.getOnlyArgument(step)) {
            case Reducer reducer -> reducer;
            case Operator plain when plain != Operator.addAll -> plain;
            default -> throw new UnsupportedStepException("its operator changes the sack in place");
        };
        builder.nodes.add(new UpdateSack(List.of(new Modulators(builder, 1).modulateTraverser(0)), operator));
    }

    private void addPath(Instruction step) {
        Arguments.requireCount(step.getArguments(), 0);
        String fromLabel = null;
        String toLabel = null;
        List<List<PlanNode>> operands = new ArrayList<>();
        for (boolean isModulated = true; isModulated; ) {
            switch (builder.steps.peekName()) {
                case "from" -> fromLabel = Arguments.toKey(Arguments.getOnlyArgument(builder.steps.next()));
                case "to" -> toLabel = Arguments.toKey(Arguments.getOnlyArgument(builder.steps.next()));
                case "by" -> {
                    Modulators modulator = new Modulators(builder, 1);
                    operands.add(modulator.buildOperand(modulator.getArguments(0), true));
                }
                default -> isModulated = false;
            }
        }
        boolean isFilter = !step.getOperator().equals("path");
        boolean isSimple = step.getOperator().equals("simplePath");
        if (isFilter && fromLabel == null && toLabel == null && operands.isEmpty()) {
            builder.nodes.add(new TestPath(isSimple));
            return;
        }
        List<PlanNode> nodes = new ArrayList<>();
        nodes.add(new ReadPath(fromLabel, toLabel));
        if (!operands.isEmpty()) {
            nodes.add(new MapPath(operands));
        }
        if (isFilter) {
            nodes.add(new Test(step.getOperator(), path -> {
                Collection<?> objects = Values.getItems(path);
                return (EquivalenceMap.createSet(objects).size() == objects.size()) == isSimple;
            }));
            builder.nodes.add(new Exists(List.of(nodes), false));
        } else if (operands.isEmpty() || builder.isAtEnd()) {
            builder.nodes.addAll(nodes);
        } else {
            // Each of the two nodes would add an entry to the path that a later step reads.
            builder.nodes.add(
                    new Combine("path", List.of(nodes), Plans.FIRST_OPERAND, Plans.isOneToOne(nodes.getLast())));
        }
    }

    private void addListOperation(ListOperation operation, Object argument) {
        List<PlanNode> operand = argument instanceof Bytecode
                ? builder.buildOperand(argument)
                : List.of(ValueSteps.createConstant(Arguments.toLiteral(
                        operation == ListOperation.MERGE && argument instanceof Map
                                ? argument
                                : requireType(argument, Collection.class))));
        Combiner combiner = values -> {
            if (Values.isAbsent(values[1])) {
                throw new EvaluationException(
                        "The argument of %s() does not map to a value".formatted(operation.getStepName()));
            }
            if (argument instanceof Map && values[0] instanceof Iterable) {
                // The Gherkin suite specifies the message.
                throw new EvaluationException("merge step type mismatch: expected argument to be Iterable but got Map");
            }
            return operation.apply(values[0], values[1]);
        };
        builder.nodes.add(new Combine(operation.getStepName(), List.of(List.of(), operand), combiner, true));
    }
}
