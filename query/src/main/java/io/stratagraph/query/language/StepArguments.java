package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.jspecify.annotations.Nullable;

/** Refuses the arguments that TinkerPop would misread. */
public final class StepArguments {
    private static final Set<String> VALUE_SOURCES = Set.of("select", "constant", "sack", "V", "E");
    private static final Set<String> ACCESSORS = Set.of("by", "id", "label", "values", "unfold");
    private static final String FULL_TEXT_HINT = "Neptune#fts";

    private StepArguments() {}

    public static boolean isFullTextHint(String text) {
        return text.startsWith(FULL_TEXT_HINT);
    }

    /** Refuses a name or a compared value with which Amazon Neptune starts a full-text search. As a plain comparison, it would find nothing. */
    static void checkNotFullTextHint(@Nullable Object argument) {
        if (argument instanceof String text && isFullTextHint(text)) {
            throw StratagraphException.invalidRequest(
                    FULL_TEXT_HINT
                            + " is not supported; search a text index with g.call('search', ...), or compare with such a string through eq()");
        }
    }

    /** Refuses a predicate of {@code where()} that compares with a value instead of a step label. */
    static void checkWherePredicate(@Nullable Object argument) {
        if (argument instanceof ConnectiveP<?> connective) {
            connective.getPredicates().forEach(StepArguments::checkWherePredicate);
        } else if (argument instanceof P<?> predicate) {
            Collection<?> operands = predicate.getValue() instanceof Collection<?> items
                    ? items
                    : Collections.singleton(predicate.getValue());
            // TinkerPop would ignore every label after the first.
            if (operands.size() != 1 || !(operands.iterator().next() instanceof String)) {
                throw StratagraphException.invalidRequest(
                        "a predicate of where() takes one step label or side-effect key; join several with and() or or(), and use is() to compare with values");
            }
        }
    }

    static boolean containsTraversal(@Nullable Object value) {
        return switch (value) {
            case Bytecode _ -> true;
            case Map<?, ?> map -> containsTraversal(map.keySet()) || containsTraversal(map.values());
            case Collection<?> items -> items.stream().anyMatch(StepArguments::containsTraversal);
            case null, default -> false;
        };
    }

    /** Refuses a traversal in {@code operand} of the step or predicate {@code name}. TinkerPop would find it equal to nothing. */
    static void checkComparedOperand(String name, @Nullable Object operand) {
        if (containsTraversal(operand)) {
            throw StratagraphException.invalidRequest(
                    name + "() takes values and runs no traversal; compare results with where()");
        }
    }

    /** Refuses {@code has(key, traversal)} if the traversal only fetches another value. It is a filter, which every value would pass. */
    static void checkValueFilter(Bytecode filter) {
        List<String> names = filter.getStepInstructions().stream()
                .map(Bytecode.Instruction::getOperator)
                .toList();
        if (!names.isEmpty()
                && VALUE_SOURCES.contains(names.getFirst())
                && names.stream().allMatch(name -> VALUE_SOURCES.contains(name) || ACCESSORS.contains(name))) {
            throw StratagraphException.invalidRequest(
                    "has() tests whether its traversal has a result, and runs no traversal to compare with; compare results with where()");
        }
    }

    /** Refuses a merge step that has one option twice, of which TinkerPop would drop the first. */
    static void checkMergeOptions(List<Bytecode.Instruction> steps) {
        Set<Merge> options = EnumSet.noneOf(Merge.class);
        for (Bytecode.Instruction step : steps) {
            switch (step.getOperator()) {
                case "mergeV", "mergeE" -> options.clear();
                case "option" -> {
                    Object[] arguments = step.getArguments();
                    if (arguments.length > 0 && arguments[0] instanceof Merge option && !options.add(option)) {
                        throw StratagraphException.invalidRequest(
                                "option(" + option + ") can only be specified once per merge step");
                    }
                }
                default -> {}
            }
        }
    }
}
