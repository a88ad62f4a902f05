package io.stratagraph.query.language;

import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.structure.T;

/** Rewrites the steps that TinkerPop 3.7 drivers send and 3.8 removed. */
final class LegacySteps {
    private LegacySteps() {}

    static boolean isLegacy(Bytecode.Instruction step) {
        Object[] arguments = step.getArguments();
        return switch (step.getOperator()) {
            case "none" -> arguments.length == 0;
            case "store" -> arguments.length == 1;
            case "aggregate" -> arguments.length == 2 && arguments[0] instanceof Scope;
            case "has" ->
                arguments.length == 2
                        && arguments[1] instanceof Bytecode child
                        && child.getSourceInstructions().isEmpty();
            default -> false;
        };
    }

    static Bytecode rewrite(Bytecode bytecode) {
        Bytecode result = new Bytecode();
        result.getSourceInstructions().addAll(bytecode.getSourceInstructions());
        List<Bytecode.Instruction> steps = bytecode.getStepInstructions();
        // The traversal that a following by() belongs to.
        Bytecode modulated = result;
        for (Bytecode.Instruction step : steps) {
            if (isLegacy(step)) {
                modulated = addReplacement(result, step.getOperator(), step.getArguments());
            } else {
                modulated = step.getOperator().equals("by") ? modulated : result;
                modulated.getStepInstructions().add(step);
            }
        }
        return result;
    }

    private static Bytecode addReplacement(Bytecode target, String operator, Object[] arguments) {
        if (operator.equals("none")) {
            target.addStep("discard");
        } else if (operator.equals("has")) {
            Bytecode filter = new Bytecode();
            if (arguments[0] instanceof T token) {
                filter.addStep(token.name());
            } else {
                filter.addStep("values", arguments[0]);
            }
            filter.getStepInstructions().addAll(((Bytecode) arguments[1]).getStepInstructions());
            target.addStep("filter", filter);
        } else if (arguments[0] == Scope.global) {
            target.addStep("aggregate", arguments[1]);
        } else {
            Bytecode lazyAggregate = new Bytecode();
            lazyAggregate.addStep("aggregate", arguments[arguments.length - 1]);
            target.addStep("local", lazyAggregate);
            return lazyAggregate;
        }
        return target;
    }
}
