package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.value.EquivalenceMap;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Compute;
import io.stratagraph.query.plan.PlanNode.Discard;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Test;
import io.stratagraph.query.plan.PlanNode.Unfold;
import io.stratagraph.query.plan.value.ConstantFunction;
import io.stratagraph.query.plan.value.PropertyView;
import io.stratagraph.query.plan.value.Reduction;
import io.stratagraph.query.plan.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.jspecify.annotations.Nullable;

/** Translates the steps that have neither a child traversal nor state. */
final class ValueSteps {
    private ValueSteps() {}

    static PlanNode translateStep(Instruction step) {
        String name = step.getOperator();
        Object[] arguments = step.getArguments();
        return switch (name) {
            case "values" -> new ReadProperties(PropertyView.VALUES, Arguments.toKeys(arguments));
            case "elementMap" -> new ReadProperties(PropertyView.ELEMENT_MAP, Arguments.toKeys(arguments));
            case "valueMap" ->
                arguments.length > 0 && Boolean.TRUE.equals(arguments[0])
                        ? new ReadProperties(
                                PropertyView.TOKEN_VALUE_MAP, Arguments.toKeys(Arguments.skipFirst(arguments)))
                        : new ReadProperties(PropertyView.VALUE_MAP, Arguments.toKeys(arguments));
            case "is" -> new Test(name, Arguments.toPredicate(Arguments.getOnlyArgument(step)));
            case "all", "any", "none" ->
                translateQuantifier(name, Arguments.toPredicate(requireType(Arguments.getOnlyArgument(step), P.class)));
            case "constant" -> createConstant(Arguments.toLiteral(Arguments.getOnlyArgument(step)));
            case "inject" -> {
                List<Object> values = Arrays.asList(arguments);
                Arguments.toLiteral(values);
                yield new Unfold(name, _ -> values);
            }
            case "id", "label", "unfold", "discard" -> {
                Arguments.requireCount(arguments, 0);
                yield switch (name) {
                    case "id" -> new Identify();
                    case "label" -> new ReadProperties(PropertyView.LABEL, List.of());
                    case "unfold" -> new Unfold(name, Values::getItems);
                    default -> new Discard();
                };
            }
            default -> translateLocalStep(step);
        };
    }

    static PlanNode createConstant(@Nullable Object constant) {
        return new Compute("constant", new ConstantFunction(constant), true);
    }

    static PlanNode createColumn(Column column) {
        return new Compute(column.name(), column::apply, true);
    }

    private static PlanNode translateLocalStep(Instruction step) {
        String name = step.getOperator();
        Object[] arguments = Arguments.skipScope(step);
        return switch (name) {
            case "count", "sum", "min", "max", "mean" -> {
                Arguments.requireCount(arguments, 0);
                Reduction reduction = BarrierBuilder.toReduction(name);
                yield new Compute(name, reduction::reduceItems, reduction.hasIdentity());
            }
            case "dedup" -> {
                Arguments.requireCount(arguments, 0);
                yield new Compute(name, value -> EquivalenceMap.createSet(Values.getItems(value)), true);
            }
            case "limit", "range", "skip" -> {
                Range range = Arguments.toRange(step);
                yield new Compute(
                        name, value -> Values.sliceItems(value, range.low(), range.high() - range.low()), true);
            }
            case "tail" -> {
                long count = BarrierBuilder.toTailCount(arguments);
                yield new Compute(
                        name,
                        value -> Values.sliceItems(
                                value, Math.max(0, Values.getItems(value).size() - count), count),
                        true);
            }
            default -> throw new UnsupportedStepException("the executor lacks this step");
        };
    }

    private static PlanNode translateQuantifier(String name, P<Object> predicate) {
        Predicate<Object> witness = name.equals("all") ? item -> !predicate.test(item) : predicate;
        boolean needsWitness = name.equals("any");
        return new Test(
                name,
                value -> value instanceof Iterable
                        && Values.getItems(value).stream().anyMatch(witness) == needsWitness);
    }
}
