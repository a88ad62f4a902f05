package io.stratagraph.front.server.driver;

import io.stratagraph.query.language.SuspectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.apache.commons.configuration2.Configuration;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.NotP;
import org.apache.tinkerpop.gremlin.process.traversal.P;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.process.traversal.util.ConnectiveP;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Replaces each empty map in the bytecode or the bindings of a request by the placeholder of a {@link SuspectMap}. */
final class EmptyMapMarker {
    private EmptyMapMarker() {}

    /** Changes the bytecode of {@code original} in place. */
    static Map<?, ?> markArguments(Map<?, ?> original) {
        Map<Object, @Nullable Object> arguments = new LinkedHashMap<>(original);
        if (arguments.get(Tokens.ARGS_GREMLIN) instanceof Bytecode bytecode) {
            markValue(bytecode);
        } else if (arguments.get(Tokens.ARGS_BINDINGS) instanceof Map<?, ?> bindings) {
            arguments.put(Tokens.ARGS_BINDINGS, markEntries(bindings));
        }
        return arguments;
    }

    /** Marks only the match of a merge, which is also empty for a missing field, a {@code Promise} or an object that has only getters. */
    static void markEmptyMatch(Bytecode.Instruction step) {
        Object[] arguments = step.getArguments();
        if ((step.getOperator().equals("mergeV") || step.getOperator().equals("mergeE"))
                && arguments.length == 1
                && arguments[0] instanceof Map<?, ?> match
                && match.isEmpty()) {
            arguments[0] = SuspectMap.PLACEHOLDER;
        }
    }

    private static @Nullable Object markValue(@Nullable Object value) {
        switch (value) {
            case Map<?, ?> map -> {
                return map.isEmpty() ? SuspectMap.PLACEHOLDER : markEntries(map);
            }
            case Collection<?> items -> {
                Collection<@Nullable Object> marked =
                        items instanceof Set ? new LinkedHashSet<>() : new ArrayList<>(items.size());
                items.forEach(item -> marked.add(markValue(item)));
                return marked;
            }
            case Bytecode.Binding<?> binding -> {
                return markValue(binding.value());
            }
            case Bytecode traversal ->
                traversal
                        .getInstructions()
                        .forEach(step -> Arrays.asList(step.getArguments()).replaceAll(EmptyMapMarker::markValue));
            // Neither a predicate nor a strategy's criterion needs a copy: an operand is refused, and bytecode changes
            // in place.
            case ConnectiveP<?> connective -> markValue(connective.getPredicates());
            case NotP<?> negation -> markValue(negation.negate());
            case P<?> predicate -> SuspectMap.checkAbsent(markValue(predicate.getValue()));
            case TraversalStrategyProxy<?> strategy -> {
                Configuration options = strategy.getConfiguration();
                options.getKeys().forEachRemaining(name -> markValue(options.getProperty(name)));
            }
            case null, default -> {}
        }
        return value;
    }

    private static Map<?, ?> markEntries(Map<?, ?> map) {
        Map<@Nullable Object, @Nullable Object> marked = LinkedHashMap.newLinkedHashMap(map.size());
        map.forEach((key, value) -> marked.put(markValue(key), markValue(value)));
        return marked;
    }
}
