package io.stratagraph.query.plan.compiler;

import io.stratagraph.query.plan.PlanNode;
import io.stratagraph.query.plan.PlanNode.Detach;
import io.stratagraph.query.plan.PlanNode.Identify;
import io.stratagraph.query.plan.PlanNode.ReadProperties;
import io.stratagraph.query.plan.PlanNode.Select;
import io.stratagraph.query.plan.Plans;
import io.stratagraph.query.plan.rewrite.PlanUsage;
import io.stratagraph.query.plan.value.PropertyView;
import java.util.ArrayList;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.apache.tinkerpop.gremlin.structure.T;

/** The {@code by} modulators that follow a step. They apply in rotation; without any, the modulator is the identity. */
final class Modulators {
    private final PlanBuilder builder;
    private final List<Object[]> argumentLists = new ArrayList<>();

    /** Consumes at most {@code maxCount} modulators. */
    Modulators(PlanBuilder builder, int maxCount) {
        this.builder = builder;
        while (argumentLists.size() < maxCount && builder.steps.peekName().equals("by")) {
            argumentLists.add(builder.steps.next().getArguments());
        }
    }

    int getCount() {
        return argumentLists.size();
    }

    Object[] getArguments(int index) {
        return argumentLists.isEmpty() ? new Object[0] : argumentLists.get(index % argumentLists.size());
    }

    /** Returns the operand that applies modulator {@code index} to the current traverser. */
    List<PlanNode> modulateTraverser(int index) {
        return buildOperand(getArguments(index), false);
    }

    /** Returns the operand that applies modulator {@code index} to a new traverser at the result of {@code selection}. */
    List<PlanNode> modulateSelection(Select selection, int index) {
        Object[] arguments = getArguments(index);
        boolean seesHistory =
                arguments.length > 0 && arguments[0] instanceof Bytecode && builder.compiler.keepsHistory();
        List<PlanNode> operand = buildOperand(arguments, true);
        // A reduction would have a result even if the selection has none.
        boolean inventsResult = !selection.isRequired() && operand.stream().anyMatch(Plans::isReduction);
        return Plans.concatenate(
                seesHistory ? List.of(selection, new Detach()) : List.of(selection),
                inventsResult ? List.of(Plans.createMap("by", operand)) : operand);
    }

    /** Returns the operand of {@code by(arguments)}; {@code isDetached} says whether its traversers are new. */
    List<PlanNode> buildOperand(Object[] arguments, boolean isDetached) {
        builder.compiler.countNodes(1);
        if (arguments.length == 0) {
            return List.of();
        }
        Arguments.requireCount(arguments, 1);
        Object argument = arguments[0];
        if (argument instanceof Bytecode) {
            return builder.requireNoWrite(builder.buildChild(
                    PlanBuilder.getSteps(argument), List.of(), PlanUsage.OPERAND, isDetached ? null : builder));
        }
        if (argument == T.id || argument == T.label) {
            return List.of(argument == T.id ? new Identify() : new ReadProperties(PropertyView.LABEL, List.of()));
        }
        return List.of(
                argument instanceof Column column
                        ? ValueSteps.createColumn(column)
                        : new ReadProperties(PropertyView.VALUE, List.of(Arguments.toKey(argument))));
    }
}
