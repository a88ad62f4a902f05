package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.GType;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.TextP;
import org.jspecify.annotations.Nullable;

/** Creates TinkerPop's predicates by name, without reflection. */
public final class Predicates {
    private static final Set<String> NAMES = Set.of(("eq neq lt lte gt gte inside outside between within without typeOf"
                    + " containing notContaining startingWith notStartingWith endingWith notEndingWith regex notRegex")
            .split(" "));

    private Predicates() {}

    /** Returns whether {@code name} is a predicate and not also a step. */
    static boolean isPredicateName(String name) {
        return NAMES.contains(name);
    }

    public static P<?> create(String name, List<@Nullable Object> arguments) {
        return switch (name) {
            case "eq" -> P.eq(getOperand(arguments));
            case "neq" -> P.neq(getOperand(arguments));
            case "lt" -> P.lt(getOperand(arguments));
            case "lte" -> P.lte(getOperand(arguments));
            case "gt" -> P.gt(getOperand(arguments));
            case "gte" -> P.gte(getOperand(arguments));
            case "within" -> P.within(getMembers(arguments));
            case "without" -> P.without(getMembers(arguments));
            case "inside", "outside", "between" -> createRange(name, arguments);
            case "and", "or" -> createConnective(name, arguments);
            case "not" -> P.not(asPredicate(getOperand(arguments)));
            case "typeOf" -> createTypeTest(getOperand(arguments));
            default -> createTextPredicate(name, getOperand(arguments));
        };
    }

    /** GraphBinary sends a collection operand as its items. */
    private static @Nullable Object getOperand(List<@Nullable Object> arguments) {
        return arguments.size() == 1 ? arguments.getFirst() : arguments;
    }

    private static Collection<@Nullable Object> getMembers(List<@Nullable Object> arguments) {
        return getOperand(arguments) instanceof Collection<?> members ? new ArrayList<>(members) : arguments;
    }

    private static P<?> createRange(String name, List<@Nullable Object> bounds) {
        if (bounds.size() != 2) {
            throw StratagraphException.invalidRequest(name + "() takes 2 arguments, not " + bounds.size());
        }
        return switch (name) {
            case "inside" -> P.<Object>inside(bounds.get(0), bounds.get(1));
            case "outside" -> P.<Object>outside(bounds.get(0), bounds.get(1));
            default -> P.<Object>between(bounds.get(0), bounds.get(1));
        };
    }

    private static P<?> createConnective(String name, List<@Nullable Object> operands) {
        if (operands.size() < 2) {
            throw StratagraphException.invalidRequest(name + "() joins at least 2 predicates, not " + operands.size());
        }
        P<Object> result = asPredicate(operands.getFirst());
        for (Object operand : operands.subList(1, operands.size())) {
            result = name.equals("and") ? result.and(asPredicate(operand)) : result.or(asPredicate(operand));
        }
        return result;
    }

    private static P<?> createTypeTest(@Nullable Object type) {
        return switch (type) {
            case GType token -> P.typeOf(token);
            case String typeName -> P.typeOf(typeName);
            case Class<?> typeClass -> P.typeOf(typeClass);
            case null, default -> throw StratagraphException.invalidRequest("typeOf() takes a GType or a type name");
        };
    }

    private static P<?> createTextPredicate(String name, @Nullable Object operand) {
        if (!NAMES.contains(name)) {
            throw StratagraphException.invalidRequest("unknown predicate " + name + "()");
        }
        if (!(operand instanceof String text)) {
            throw StratagraphException.invalidRequest(name + "() takes one string");
        }
        return switch (name) {
            case "containing" -> TextP.containing(text);
            case "notContaining" -> TextP.notContaining(text);
            case "startingWith" -> TextP.startingWith(text);
            case "notStartingWith" -> TextP.notStartingWith(text);
            case "endingWith" -> TextP.endingWith(text);
            case "notEndingWith" -> TextP.notEndingWith(text);
            default -> InterruptibleRegex.createPredicate(text, name.equals("notRegex"));
        };
    }

    @SuppressWarnings("unchecked")
    private static P<Object> asPredicate(@Nullable Object operand) {
        if (operand instanceof P<?> predicate) {
            return (P<Object>) predicate;
        }
        throw StratagraphException.invalidRequest("and(), or() and not() of a predicate take predicates");
    }
}
