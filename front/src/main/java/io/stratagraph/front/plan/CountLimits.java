package io.stratagraph.front.plan;

import io.stratagraph.front.query.CountPredicates;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;

/** Lets a test of a degree, such as {@code where(inE().count().is(lt(100)))}, stop counting at a supernode. */
final class CountLimits {
    private CountLimits() {}

    /**
     * If {@code condition} ends with {@code count().is(comparison with n)}, returns it with {@code limit(n + 1)} before
     * the count. That changes the count but not whether it passes, so the caller must ignore the result's value.
     */
    static Bytecode limitFinalCount(Bytecode condition) {
        List<Instruction> steps = condition.getStepInstructions();
        int countIndex = steps.size() - 2;
        if (countIndex < 1
                || !condition.getSourceInstructions().isEmpty()
                || steps.get(countIndex - 1).getOperator().equals("limit")
                || !steps.get(countIndex).getOperator().equals("count")
                || steps.get(countIndex).getArguments().length > 0) {
            return condition;
        }
        Instruction test = steps.getLast();
        Long limit = test.getOperator().equals("is") && test.getArguments().length == 1
                ? CountPredicates.findCountLimit(test.getArguments()[0])
                : null;
        if (limit == null) {
            return condition;
        }
        Bytecode limited = new Bytecode();
        for (int index = 0; index < steps.size(); index++) {
            if (index == countIndex) {
                limited.addStep("limit", limit);
            }
            limited.addStep(steps.get(index).getOperator(), steps.get(index).getArguments());
        }
        return limited;
    }
}
