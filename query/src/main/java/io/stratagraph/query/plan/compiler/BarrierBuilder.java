package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;

import io.stratagraph.query.language.TieBreaker;
import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Dedup;
import io.stratagraph.query.plan.PlanNode.GroupBy;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.Range;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.PlanNode.Sort;
import io.stratagraph.query.plan.PlanNode.SortItems;
import io.stratagraph.query.plan.PlanNode.Tail;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.value.Reduction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;

/** Translates the steps whose output depends on several traversers, and {@code order(local)}. */
final class BarrierBuilder {
    /** {@code tail} takes longer counts on the fallback. */
    private static final int MAX_TAIL_COUNT = 10_000;

    private final PlanBuilder builder;

    BarrierBuilder(PlanBuilder builder) {
        this.builder = builder;
    }

    void addStep(Instruction step) {
        Object[] arguments = Arguments.skipScope(step);
        switch (step.getOperator()) {
            case "limit", "range", "skip" -> {
                Range range = Arguments.toRange(step);
                requireSupport(
                        range.high() > 0
                                || (!builder.compiler.isMutating && builder.compiler.features.aggregateKeys.isEmpty()),
                        "an empty range still runs the writes and side effects for one traverser");
                builder.nodes.add(range);
            }
            case "dedup" -> addDedup(Arguments.toKeys(arguments));
            case "tail" -> builder.nodes.add(new Tail(toTailCount(arguments)));
            case "sample" -> addSample(arguments);
            default -> {
                Arguments.requireCount(arguments, 0);
                builder.nodes.add(translatePlainStep(step));
            }
        }
    }

    static Reduction toReduction(String name) {
        return Reduction.valueOf(name.toUpperCase(Locale.ROOT));
    }

    static long toTailCount(Object[] arguments) {
        long count = arguments.length == 0 ? 1 : Arguments.toLong(arguments[0]);
        requireSupport(arguments.length <= 1 && count >= 0 && count <= MAX_TAIL_COUNT, "the count is out of range");
        return count;
    }

    private PlanNode translatePlainStep(Instruction step) {
        return switch (step.getOperator()) {
            case "order" -> translateSort(Arguments.isLocal(step));
            case "groupCount" ->
                new GroupBy(new Modulators(builder, 1).modulateTraverser(0), List.of(new Reduce(Reduction.COUNT)));
            case "group" -> new GroupBy(new Modulators(builder, 1).modulateTraverser(0), buildGroupValue());
            case "barrier" -> {
                requireSupport(!builder.compiler.features.isRandom, "the query draws random traversers");
                yield new MergeRows(true, true);
            }
            default -> new Reduce(toReduction(step.getOperator()));
        };
    }

    private void addDedup(List<String> labels) {
        Modulators modulator = new Modulators(builder, 1);
        List<List<PlanNode>> operands = new ArrayList<>();
        for (String label : labels) {
            operands.add(modulator.modulateSelection(new Select(label, Pop.last, true), 0));
        }
        if (labels.isEmpty() && modulator.getCount() > 0) {
            operands.add(modulator.modulateTraverser(0));
        }
        builder.nodes.add(new Dedup(operands, true));
    }

    /** The first rows in a random order are a uniform sample, and a sort with a limit keeps only those. */
    private void addSample(Object[] arguments) {
        Arguments.requireCount(arguments, 1);
        long count = Arguments.toLong(arguments[0]);
        requireSupport(count > 0, "the count is out of range");
        builder.nodes.add(new Sort(List.of(List.of()), List.of(Order.shuffle), null, PlanNode.UNBOUNDED));
        builder.nodes.add(new Range(0, count));
    }

    private PlanNode translateSort(boolean isLocal) {
        Modulators modulators = new Modulators(builder, Integer.MAX_VALUE);
        List<List<PlanNode>> operands = new ArrayList<>();
        List<Order> orders = new ArrayList<>();
        TieBreaker tieBreaker = null;
        for (int index = 0; index < Math.max(1, modulators.getCount()); index++) {
            Object[] arguments = modulators.getArguments(index);
            Object last = arguments.length == 0 ? null : arguments[arguments.length - 1];
            if (last instanceof TieBreaker found) {
                tieBreaker = found;
            } else {
                orders.add(last instanceof Order order ? order : Order.asc);
                operands.add(modulators.buildOperand(
                        last instanceof Order ? Arrays.copyOf(arguments, arguments.length - 1) : arguments, isLocal));
            }
        }
        requireSupport(
                !orders.contains(Order.shuffle) || (!isLocal && orders.size() == 1),
                "the executor lacks this form of shuffle");
        return isLocal ? new SortItems(operands, orders) : new Sort(operands, orders, tieBreaker, PlanNode.UNBOUNDED);
    }

    private List<PlanNode> buildGroupValue() {
        Modulators modulator = new Modulators(builder, 1);
        Object[] arguments = modulator.getArguments(0);
        if (arguments.length != 1 || !(arguments[0] instanceof Bytecode child)) {
            return Plans.concatenate(modulator.modulateTraverser(0), List.of(new Reduce(Reduction.FOLD)));
        }
        // TinkerPop runs the steps before the first barrier once per traverser, and without a barrier keeps the last
        // value.
        Instruction barrier = null;
        for (Instruction step : child.getStepInstructions()) {
            if (QueryFeatures.isBarrier(step)) {
                barrier = step;
                break;
            }
            requireSupport(
                    step.getOperator().equals("by")
                            || step.getOperator().equals("where")
                            || step.getOperator().equals("local")
                            || !QueryFeatures.containsStep(QueryFeatures::isBarrier, step.getArguments()),
                    "its value has a nested barrier");
        }
        requireSupport(barrier != null && !barrier.getOperator().equals("barrier"), "its value has no barrier");
        List<PlanNode> value =
                builder.requireNoWrite(builder.buildChild(child, new PlanUsage(false, builder.isSequence(), 1, null)));
        // TinkerPop omits a key for which the first barrier has no state, even if a later reduction would have a
        // result.
        requireSupport(
                !Set.of("sum", "min", "max", "mean")
                                .contains(Objects.requireNonNull(barrier).getOperator())
                        || value.stream().filter(Plans::isReduction).count() == 1,
                "its value reduces the result of a numeric reduction");
        return value;
    }
}
