package io.stratagraph.query.plan.compiler;

import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireSupport;
import static io.stratagraph.query.plan.compiler.UnsupportedStepException.requireType;

import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.query.language.PropertyFilters;
import io.stratagraph.query.plan.ElementFilter;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/** Translates {@code has}, {@code hasLabel}, {@code hasId} and {@code hasNot}. */
final class ElementFilters {
    private ElementFilters() {}

    static ElementFilter translateStep(Instruction step) {
        Object[] arguments = step.getArguments();
        requireSupport(arguments.length > 0, "the step has no argument");
        return switch (step.getOperator()) {
            case "hasLabel" -> translateLabels(arguments);
            case "hasId" -> translateIds(arguments);
            case "hasNot" -> createKeyTest(Arguments.toKey(Arguments.getOnlyArgument(step)), null);
            default -> translateHas(arguments);
        };
    }

    static ElementFilter translateProperty(String key, @Nullable Object test) {
        PropertyFilter filter = PropertyFilters.tryTranslate(key, test);
        return filter == null
                ? createKeyTest(key, Arguments.toPredicate(test))
                : ElementFilter.ofPushdown(List.of(), List.of(filter));
    }

    private static ElementFilter translateHas(Object[] arguments) {
        if (arguments.length == 1) {
            return ElementFilter.ofPushdown(
                    List.of(), List.of(PropertyFilter.of(Arguments.toKey(arguments[0]), Operator.EXISTS, true)));
        }
        if (arguments.length == 3) {
            return ElementFilter.ofPushdown(List.of(Arguments.toKey(arguments[0])), List.of())
                    .intersect(translateProperty(Arguments.toKey(arguments[1]), arguments[2]));
        }
        Arguments.requireCount(arguments, 2);
        if (arguments[0] == T.label) {
            return translateLabels(Arguments.skipFirst(arguments));
        }
        if (arguments[0] == T.id) {
            requireSupport(!(arguments[1] instanceof Collection), "an id is a collection");
            return translateIds(Arguments.skipFirst(arguments));
        }
        return translateProperty(Arguments.toKey(arguments[0]), arguments[1]);
    }

    private static ElementFilter createKeyTest(String key, @Nullable P<Object> predicate) {
        return new ElementFilter(
                List.of(), List.of(), null, List.of(), List.of(new ElementFilter.KeyTest(key, predicate)));
    }

    private static ElementFilter translateLabels(Object[] arguments) {
        List<?> labels = arguments.length == 1 && arguments[0] instanceof P<?> predicate
                ? requireType(PropertyFilters.tryEnumerate(predicate), List.class)
                : Arrays.asList(arguments);
        return labels.isEmpty()
                ? ElementFilter.NONE
                : ElementFilter.ofPushdown(Arguments.toKeys(labels.toArray()), List.of());
    }

    private static ElementFilter translateIds(Object[] arguments) {
        if (arguments.length == 1 && arguments[0] instanceof P<?> predicate) {
            List<@Nullable Object> members = PropertyFilters.tryEnumerate(predicate);
            return members != null && members.stream().allMatch(ElementFilters::isPlainId)
                    ? createIdSet(members)
                    : new ElementFilter(
                            List.of(), List.of(), null, List.of(Arguments.toPredicate(predicate)), List.of());
        }
        Collection<?> ids = Arguments.unrollArguments(arguments);
        requireSupport(!ids.isEmpty(), "the list of ids is empty");
        return createIdSet(ids);
    }

    private static ElementFilter createIdSet(Collection<?> members) {
        Set<Object> ids = new LinkedHashSet<>();
        for (Object id : members) {
            // No element has a collection as its id.
            if (!(id instanceof Collection)) {
                ids.add(id instanceof String ? id : Arguments.toLong(id));
            }
        }
        return ElementFilter.ALL.withIds(ids);
    }

    private static boolean isPlainId(@Nullable Object value) {
        return value instanceof String || GremlinValues.isIntegral(value);
    }
}
