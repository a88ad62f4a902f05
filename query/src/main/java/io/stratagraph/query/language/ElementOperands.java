package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Compare;
import org.apache.tinkerpop.gremlin.process.traversal.CompareType;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * Checks the values that a step compares with the id, label or property of an element. TinkerPop finds an operand that no element
 * can have equal to nothing, so that a negated filter passes every element.
 */
public final class ElementOperands {
    private static final Set<String> STEPS = Set.of("V", "E", "has", "hasId", "hasLabel", "hasValue");

    private ElementOperands() {}

    /** Refuses such an operand in {@code traversal} and its children. */
    public static void checkTraversal(Bytecode traversal) {
        for (Bytecode.Instruction step : traversal.getStepInstructions()) {
            String name = step.getOperator();
            @Nullable Object[] arguments = step.getArguments();
            for (int index = name.equals("has") ? 1 : 0; index < arguments.length; index++) {
                if (arguments[index] instanceof Bytecode child) {
                    checkTraversal(child);
                } else if (STEPS.contains(name)) {
                    checkOperand(
                            name,
                            arguments[index],
                            comparesToken(step, "hasId", T.id) || comparesToken(step, "hasLabel", T.label));
                }
            }
        }
    }

    /** Replaces each element that {@code step} compares with an id by its own id. */
    static void resolveElementIds(Bytecode.Instruction step) {
        List<@Nullable Object> arguments = Arrays.asList(step.getArguments());
        if (comparesToken(step, "hasId", T.id) && containsElement(arguments)) {
            arguments.replaceAll(ElementOperands::replaceElements);
        }
    }

    private static boolean comparesToken(Bytecode.Instruction step, String stepName, T token) {
        return step.getOperator().equals(stepName)
                || (step.getOperator().equals("has")
                        && step.getArguments().length > 0
                        && step.getArguments()[0] == token);
    }

    private static boolean containsElement(@Nullable Object operand) {
        return switch (operand) {
            case ConnectiveP<?> connective -> containsElement(connective.getPredicates());
            case P<?> predicate -> containsElement(predicate.getValue());
            case Collection<?> items -> items.stream().anyMatch(ElementOperands::containsElement);
            case null, default -> operand instanceof Element;
        };
    }

    private static void checkOperand(String name, @Nullable Object operand, boolean comparesScalar) {
        switch (operand) {
            case ConnectiveP<?> connective ->
                connective.getPredicates().forEach(part -> checkOperand(name, part, comparesScalar));
            case NotP<?> negation -> checkOperand(name, negation.negate(), comparesScalar);
            case P<?> predicate when (Object) predicate.getBiPredicate() instanceof CompareType -> {}
            case P<?> predicate -> {
                if (comparesScalar
                        && (Object) predicate.getBiPredicate() instanceof Compare
                        && predicate.getValue() instanceof Collection) {
                    throw StratagraphException.invalidRequest(predicate.getPredicateName()
                            + "() takes one id or label; within() and without() take several");
                }
                checkOperand(name, predicate.getValue(), comparesScalar);
            }
            case Collection<?> items -> items.forEach(item -> checkOperand(name, item, comparesScalar));
            case Enum<?> token ->
                throw StratagraphException.invalidRequest(
                        "%s() compares with the constant %s.%s, which no element has; is a binding with that name missing?"
                                .formatted(name, token.getDeclaringClass().getSimpleName(), token.name()));
            case null, default -> {}
        }
    }

    private static @Nullable Object replaceElements(@Nullable Object operand) {
        if (!containsElement(operand)) {
            return operand;
        }
        return switch (operand) {
            case Element element -> element.id();
            case ConnectiveP<?> connective ->
                Predicates.create(connective.getPredicateName(), replaceItems(connective.getPredicates()));
            case NotP<?> negation -> P.not((P<?>) replaceElements(negation.negate()));
            case P<?> predicate ->
                CanonicalPredicate.convert(
                        Predicates.create(predicate.getPredicateName(), replaceItems(List.of(predicate.getValue()))));
            case Collection<?> items -> replaceItems(items);
            case null, default -> operand;
        };
    }

    private static List<@Nullable Object> replaceItems(Collection<?> items) {
        List<@Nullable Object> replaced = new ArrayList<>(items.size());
        items.forEach(item -> replaced.add(replaceElements(item)));
        return replaced;
    }
}
