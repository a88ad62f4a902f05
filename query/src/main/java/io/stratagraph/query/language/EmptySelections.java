package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.T;
import org.jspecify.annotations.Nullable;

/**
 * Finds the arguments of one request that select every element in TinkerPop because they are empty: a list of ids, or the match of a
 * merge. Such an argument usually is an empty batch or a missing field; see journal/decisions/empty-selections.md.
 */
public final class EmptySelections {
    private static final List<Object> ID_KEYS = List.of(T.id, Direction.OUT, Direction.IN);

    private @Nullable String stepWithoutIds;
    private @Nullable String mergeWithoutMatch;
    private int writeStepCount;
    private boolean hasOnMatch;

    EmptySelections() {}

    /** Replaces an empty match that is a binding or the result of a traversal by null, which TinkerPop treats alike. */
    static void replaceEmptyMatch(String stepName, List<@Nullable Object> arguments) {
        if (arguments.size() == 1
                && arguments.getFirst() instanceof Map<?, ?> map
                && map.isEmpty()
                && (stepName.equals("mergeV") || stepName.equals("mergeE"))) {
            arguments.set(0, null);
        }
    }

    /** Takes {@code step} before its arguments are normalized, and replaces an empty list of ids by one that no element has. */
    void visitStep(Bytecode.Instruction step) {
        String name = step.getOperator();
        @Nullable Object[] arguments = step.getArguments();
        switch (name) {
            case "V", "E" -> {
                if (arguments.length == 1 && isEmptyIdList(arguments[0])) {
                    stepWithoutIds = name;
                    arguments[0] = Collections.singletonList(null);
                }
            }
            case "mergeV", "mergeE" -> {
                if (arguments.length == 1) {
                    visitMatch(name, arguments[0]);
                }
            }
            case "option" -> hasOnMatch |= arguments.length > 0 && unwrapBinding(arguments[0]) == Merge.onMatch;
            default -> {}
        }
    }

    void countWriteStep() {
        writeStepCount++;
    }

    /** An empty map in the text of a script, or in bytecode, is how a program asks for all elements. */
    private void visitMatch(String name, @Nullable Object argument) {
        Object match = unwrapBinding(argument);
        if (SuspectMap.isSuspect(match)) {
            throw StratagraphException.invalidRequest(
                    "the match of %s() is empty, and would select every element; the JavaScript driver omits an entry whose value is undefined"
                            .formatted(name));
        }
        checkIdEntries(match);
        if (match == null
                || (argument instanceof Bytecode.Binding && match instanceof Map<?, ?> map && map.isEmpty())) {
            mergeWithoutMatch = name;
        }
    }

    /** Throws {@code INVALID_REQUEST} if a write may reach what the visited steps select by an empty argument. */
    void checkWrites(boolean isRequestMutating) {
        if (stepWithoutIds != null && isRequestMutating) {
            throw StratagraphException.invalidRequest(
                    "the list of ids in %1$s() is empty, and the request writes; skip the request for an empty list, or write %1$s().hasId(within(ids))"
                            .formatted(stepWithoutIds));
        }
        if (mergeWithoutMatch != null && (hasOnMatch || writeStepCount > 1)) {
            throw StratagraphException.invalidRequest(
                    "the match of %s() is null or an empty binding, so onMatch or another write would change every element; start from V() or E() to do that"
                            .formatted(mergeWithoutMatch));
        }
    }

    /** Throws {@code INVALID_REQUEST} if {@code match}, which is the input of a merge or the result of its child, is null or empty. */
    public static void checkComputedMatch(@Nullable Object match) {
        if (match == null || (match instanceof Map<?, ?> map && map.isEmpty())) {
            throw StratagraphException.invalidRequest(
                    "the computed match of mergeV() or mergeE() is empty or null, and would select every element; does a row lack the keys to match?");
        }
        checkIdEntries(match);
    }

    private static void checkIdEntries(@Nullable Object match) {
        if (match instanceof Map<?, ?> map) {
            map.forEach((key, value) -> {
                if (key != null && isEmptyIdList(value) && ID_KEYS.contains(key)) {
                    throw StratagraphException.invalidRequest(
                            "the list of ids under key=%s in the match of a merge is empty; pass one id"
                                    .formatted(key));
                }
            });
        }
    }

    /** TinkerPop unrolls a sole collection among the ids each time that it copies a step. */
    private static boolean isEmptyIdList(@Nullable Object argument) {
        Object value = unwrapBinding(argument);
        while (value instanceof Collection<?> items && items.size() == 1) {
            value = unwrapBinding(items.iterator().next());
        }
        return value instanceof Collection<?> items && items.isEmpty();
    }

    private static @Nullable Object unwrapBinding(@Nullable Object argument) {
        Object value = argument;
        while (value instanceof Bytecode.Binding<?> binding) {
            value = binding.value();
        }
        return value;
    }
}
