package io.stratagraph.query.plan.cache;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.language.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * Finds the arguments on whose values, unlike their types, no decision of the compiler depends: the ids of {@code V()}, the
 * operands of a {@code has()} that storage evaluates, the id of a query's only {@code hasId()}, and the ids and property values
 * that a step writes or merges by. A rewrite that starts to compare such values must remove them here, unless it only
 * relies on two being equal: a template then has one parameter for both, and different parameters have different probes.
 */
final class OpaqueOperands {
    private final List<Object> operands = new ArrayList<>();
    private final List<Instruction> idFilters = new ArrayList<>();

    private OpaqueOperands() {}

    /** Returns one item per occurrence. */
    static List<Object> listOperands(Query query) {
        OpaqueOperands finder = new OpaqueOperands();
        query.getStatements().forEach(statement -> finder.visitTraversal(statement.bytecode(), false));
        // The compiler intersects and unites sets of ids.
        if (finder.idFilters.size() == 1 && finder.idFilters.getFirst().getArguments().length == 1) {
            finder.addIds(finder.idFilters.getFirst().getArguments());
        }
        return finder.operands;
    }

    /** The compiler merges the {@code has()} steps that are alternatives of an {@code or()}. */
    private void visitTraversal(Bytecode traversal, boolean isAlternative) {
        List<Instruction> steps = traversal.getStepInstructions();
        boolean mayMergeFilters = isAlternative
                || steps.stream().anyMatch(step -> step.getOperator().equals("or") && step.getArguments().length == 0);
        for (Instruction step : steps) {
            String name = step.getOperator();
            Object[] arguments = step.getArguments();
            boolean isComparison = name.equals("has") && arguments.length >= 2;
            if (name.equals("V")) {
                addIds(arguments.length == 1 && arguments[0] instanceof List<?> ids ? ids.toArray() : arguments);
            } else if (name.equals("hasId") || (isComparison && arguments[0] == T.id)) {
                idFilters.add(step);
            } else if (isComparison && !mayMergeFilters && arguments[arguments.length - 2] instanceof String key) {
                PropertyFilter filter = PropertyFilters.tryTranslate(key, arguments[arguments.length - 1]);
                if (filter != null) {
                    filter.predicates().forEach(predicate -> addOperand(predicate.operand()));
                }
            } else if (name.equals("property") && arguments.length >= 2) {
                addEntry(arguments[arguments.length - 2], arguments[arguments.length - 1]);
            } else if (takesPropertyMap(name, arguments) && arguments[arguments.length - 1] instanceof Map<?, ?> map) {
                map.forEach(this::addEntry);
            }
            for (Object argument : arguments) {
                if (argument instanceof Bytecode child) {
                    visitTraversal(child, name.equals("or"));
                }
            }
        }
    }

    /** The members of {@code within} and {@code without} stay a list, whether or not some are equal. */
    private void addOperand(Object operand) {
        if (operand instanceof List<?> members) {
            operands.addAll(members);
        } else {
            operands.add(operand);
        }
    }

    private static boolean takesPropertyMap(String name, Object[] arguments) {
        return switch (name) {
            case "mergeV", "mergeE", "property" -> arguments.length == 1;
            case "option" -> arguments.length == 2 && (arguments[0] == Merge.onCreate || arguments[0] == Merge.onMatch);
            default -> false;
        };
    }

    /** A merge that has two different values for one key runs on the fallback, and so does its query with probes. */
    private void addEntry(@Nullable Object key, @Nullable Object value) {
        if (value != null && key instanceof String) {
            operands.add(value);
        } else if (value != null && (key == T.id || key instanceof Direction)) {
            addIds(new Object[] {value});
        }
    }

    private void addIds(Object[] arguments) {
        for (Object argument : arguments) {
            if (argument instanceof String || GremlinValues.isIntegral(argument)) {
                operands.add(argument);
            }
        }
    }
}
