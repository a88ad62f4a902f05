package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;

import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Aggregate;
import io.stratagraph.query.plan.PlanNode.Combine;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.MergeRows;
import io.stratagraph.query.plan.PlanNode.Reduce;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.value.Projection;
import io.stratagraph.query.plan.value.Reduction;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;

/**
 * Translates {@code aggregate} and {@code cap}. It accepts them only where the value of a side effect does not depend on how far lazy
 * evaluation has come: in a statement itself, and in the body of one of its loops.
 */
final class SideEffectBuilder {
    private final PlanBuilder builder;

    SideEffectBuilder(PlanBuilder builder) {
        this.builder = builder;
    }

    void addAggregate(Instruction step) {
        String key = Arguments.toKey(Arguments.getOnlyArgument(step));
        PlanBuilder statement = builder.findStatementOfLoop();
        requireSupport(builder.isRoot() || statement != null, "it is in a child traversal");
        requireSupport(
                statement == null || isReadOnlyAtEnd(key, statement.steps.listRemaining()),
                "a step reads its side effect while its loop may still run");
        builder.nodes.add(new MergeRows(true, true));
        builder.nodes.add(new Aggregate(key, List.of(new Modulators(builder, 1).modulateTraverser(0))));
    }

    /** Returns whether the first of {@code laterSteps} that may read {@code key} is {@code cap()}, and no range can end the loop before it. */
    private static boolean isReadOnlyAtEnd(String key, List<Instruction> laterSteps) {
        Predicate<Instruction> namesKey = step -> Arrays.stream(step.getArguments())
                .anyMatch(argument -> argument instanceof P<?>
                        ? step.getOperator().equals("where")
                                && argument.toString().contains(key)
                        : step.getOperator().equals("math")
                                ? String.valueOf(argument).contains(key)
                                : key.equals(argument));
        boolean hasRange = false;
        for (Instruction step : laterSteps) {
            if (namesKey.test(step) || QueryFeatures.containsStep(namesKey, step.getArguments())) {
                return step.getOperator().equals("cap") && !hasRange;
            }
            hasRange |= step.getOperator().equals("limit") || step.getOperator().equals("range");
        }
        return true;
    }

    void addCap(Instruction step) {
        List<String> keys = Arguments.toNonEmptyKeys(step.getArguments());
        requireSupport(
                builder.isRoot() && builder.compiler.features.aggregateKeys.containsAll(keys),
                "it is in a child traversal, or its side effect is not that of aggregate()");
        List<List<PlanNode>> values = keys.stream()
                .map(key -> List.<PlanNode>of(new Select(key, Pop.last, true)))
                .toList();
        builder.nodes.add(new Reduce(Reduction.COUNT));
        builder.nodes.add(
                keys.size() == 1
                        ? values.getFirst().getFirst()
                        : new Combine("cap", values, new Projection(keys, true), true));
        builder.nodes.add(new Detach());
    }
}
