package io.stratagraph.query.plan.compiler;

import io.stratagraph.query.plan.PlanNode;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.jspecify.annotations.Nullable;

/** A position in the steps of one traversal. */
final class StepCursor {
    private final List<Instruction> steps;
    private int position;

    StepCursor(List<Instruction> steps) {
        this.steps = steps;
    }

    boolean hasNext() {
        return position < steps.size();
    }

    Instruction next() {
        return steps.get(position++);
    }

    List<Instruction> listRemaining() {
        return steps.subList(position, steps.size());
    }

    /** Consumes and returns the next step if it is named {@code name}. */
    @Nullable
    Instruction nextIf(String name) {
        return peekName().equals(name) ? next() : null;
    }

    /** Returns the name of the next step, or an empty string at the end. */
    String peekName() {
        return hasNext() ? steps.get(position).getOperator() : "";
    }

    /** Like {@link #peekName}, for the next step other than {@code as()}. */
    String peekNameAfterLabels() {
        return steps.subList(position, steps.size()).stream()
                .map(Instruction::getOperator)
                .filter(name -> !name.equals("as"))
                .findFirst()
                .orElse("");
    }

    /** Returns the end of the range that follows, if only steps with one result per input precede it. */
    long peekLimit() {
        for (int index = position; index < steps.size(); index++) {
            Instruction step = steps.get(index);
            switch (step.getOperator()) {
                case "id", "label", "inV", "outV", "otherV", "as", "identity", "valueMap", "elementMap" -> {}
                case "limit", "range" -> {
                    return Arguments.isLocal(step)
                            ? PlanNode.UNBOUNDED
                            : Arguments.toRange(step).high();
                }
                default -> {
                    return PlanNode.UNBOUNDED;
                }
            }
        }
        return PlanNode.UNBOUNDED;
    }
}
