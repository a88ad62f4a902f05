package io.stratagraph.front.server.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Scope;
import org.apache.tinkerpop.gremlin.structure.Column;
import org.jspecify.annotations.Nullable;

/**
 * Follows the literals of a traversal, such as injected rows, through labels and {@code select()} to the steps that write. It
 * takes every filter to pass, and loses track of a value at any other step.
 */
final class LiteralFlow {
    /** Bounds the work for a request with very many rows and steps, of which the later ones are then not followed. */
    private static final long MAX_VISIT_COUNT = 10_000_000;

    private static final Set<String> PASSING_STEPS =
            Set.of("aggregate", "as", "barrier", "by", "filter", "identity", "not", "sideEffect", "where");

    /** The steps whose children start with their input. */
    private static final Set<String> PARENT_STEPS =
            Set.of("choose", "coalesce", "flatMap", "local", "map", "optional", "sideEffect", "union");

    /** The maps by which a merge matches. */
    final Set<@Nullable Object> mergeCriteria = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The values that are compared with a property, or stored as one. */
    final Set<@Nullable Object> propertyValues = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The merges whose match is computed by steps that are not followed. */
    final Set<Bytecode.Instruction> computedMerges = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Map<@Nullable Object, List<@Nullable Object>> valuesByLabel = new HashMap<>();
    private long visitCount;

    LiteralFlow(Bytecode traversal) {
        for (Bytecode.Instruction source : traversal.getSourceInstructions()) {
            Object[] arguments = source.getArguments();
            if (source.getOperator().equals("withSideEffect") && arguments.length > 1) {
                valuesByLabel.put(arguments[0], Arrays.asList(arguments).subList(1, 2));
            }
        }
        followTraversal(traversal, List.of());
    }

    private List<@Nullable Object> followTraversal(Bytecode traversal, List<@Nullable Object> input) {
        List<@Nullable Object> values = input;
        List<@Nullable Object> edgeMergeInput = List.of();
        List<Bytecode.Instruction> steps = traversal.getStepInstructions();
        for (int index = 0; index < steps.size(); index++) {
            Bytecode.Instruction step = steps.get(index);
            if (visitCount > MAX_VISIT_COUNT) {
                return List.of();
            }
            if (step.getOperator().equals("mergeE")) {
                edgeMergeInput = values;
            }
            values = followStep(
                    isSelection(steps, index) ? "select" : step.getOperator(),
                    step,
                    isEndpointOption(step) ? edgeMergeInput : values);
            visitCount += values.size();
        }
        return values;
    }

    /** {@code by()} projects the result of {@code select()}, and only modulates the other steps. */
    static boolean isSelection(List<Bytecode.Instruction> steps, int index) {
        int stepIndex = index > 0 && steps.get(index).getOperator().equals("by") ? index - 1 : index;
        return steps.get(stepIndex).getOperator().equals("select");
    }

    /** Returns whether {@code step} matches by a map: by its last argument if it has one, and else by its input. */
    static boolean isMerge(Bytecode.Instruction step) {
        return step.getOperator().equals("mergeV") || step.getOperator().equals("mergeE") || isEndpointOption(step);
    }

    static boolean isMergeOption(Bytecode.Instruction step) {
        return isOption(step, Merge.onCreate) || isOption(step, Merge.onMatch);
    }

    static boolean isEndpointOption(Bytecode.Instruction step) {
        return isOption(step, Merge.outV) || isOption(step, Merge.inV);
    }

    private static boolean isOption(Bytecode.Instruction step, Merge token) {
        return step.getOperator().equals("option") && step.getArguments().length > 0 && step.getArguments()[0] == token;
    }

    private List<@Nullable Object> followStep(
            String operator, Bytecode.Instruction step, List<@Nullable Object> input) {
        List<@Nullable Object> arguments = Arrays.asList(step.getArguments());
        List<@Nullable Object> childResults = new ArrayList<>();
        boolean isMerge = isMerge(step);
        for (Object argument : arguments) {
            if (argument instanceof Bytecode child) {
                childResults.addAll(
                        followTraversal(child, isMerge || PARENT_STEPS.contains(operator) ? input : List.of()));
            }
        }
        if (isMerge) {
            List<@Nullable Object> criteria = arguments.isEmpty() ? input : childResults;
            if (criteria.isEmpty() && (arguments.isEmpty() || arguments.getLast() instanceof Bytecode)) {
                computedMerges.add(step);
            }
            mergeCriteria.addAll(criteria);
            propertyValues.addAll(selectValues(Column.values, criteria));
        } else if (isMergeOption(step)) {
            propertyValues.addAll(selectValues(Column.values, childResults));
        } else if (operator.equals("property")) {
            propertyValues.addAll(childResults);
        } else if (operator.equals("as")) {
            arguments.forEach(label -> valuesByLabel.put(label, input));
        }
        return switch (operator) {
            case "inject", "constant" -> arguments;
            case "unfold" -> unfoldValues(input);
            case "limit", "range", "skip" -> sliceLists(operator, arguments, input);
            case "dedup", "order" -> arguments.contains(Scope.local) ? discardIndexes(input) : input;
            case "flatMap", "local", "map" -> childResults;
            case "select" -> arguments.size() == 1 ? followSelection(arguments.getFirst(), input) : List.of();
            default -> PASSING_STEPS.contains(operator) ? input : List.of();
        };
    }

    /** {@code select(values)} yields one collection per map. */
    private List<@Nullable Object> followSelection(@Nullable Object key, List<@Nullable Object> input) {
        if (key != Column.values) {
            return selectValues(key, input);
        }
        List<@Nullable Object> selected = new ArrayList<>();
        for (Object value : input) {
            if (value instanceof Map<?, ?> map) {
                selected.add(map.values());
            } else if (value instanceof Map.Entry<?, ?> entry) {
                selected.add(entry.getValue());
            }
        }
        return selected;
    }

    /** Turns lists into collections that {@link #sliceLists} keeps whole. */
    private static List<@Nullable Object> discardIndexes(List<@Nullable Object> input) {
        List<@Nullable Object> values = new ArrayList<>(input);
        values.replaceAll(value -> value instanceof List<?> items ? Collections.unmodifiableCollection(items) : value);
        return values;
    }

    /** Applies a local range to the lists of {@code input}. Other values, and any other range, pass unchanged. */
    private static List<@Nullable Object> sliceLists(
            String operator, List<@Nullable Object> arguments, List<@Nullable Object> input) {
        if (arguments.size() < 2
                || arguments.getFirst() != Scope.local
                || !(arguments.get(1) instanceof Number first && arguments.getLast() instanceof Number last)) {
            return input;
        }
        long start = operator.equals("limit") ? 0 : first.longValue();
        long end = operator.equals("skip") || last.longValue() < 0 ? Long.MAX_VALUE : last.longValue();
        List<@Nullable Object> slices = new ArrayList<>();
        for (Object value : input) {
            if (value instanceof List<?> items) {
                int endIndex = Math.clamp(end, 0, items.size());
                slices.add(items.subList(Math.clamp(start, 0, endIndex), endIndex));
            } else {
                slices.add(value);
            }
        }
        return slices;
    }

    private static List<@Nullable Object> unfoldValues(List<@Nullable Object> input) {
        List<@Nullable Object> items = new ArrayList<>();
        for (Object value : input) {
            switch (value) {
                case Collection<?> collection -> items.addAll(collection);
                case Map<?, ?> map -> items.addAll(map.entrySet());
                case null, default -> items.add(value);
            }
        }
        return items;
    }

    private List<@Nullable Object> selectValues(@Nullable Object key, List<@Nullable Object> input) {
        List<@Nullable Object> selected = new ArrayList<>();
        for (Object value : input) {
            if (key == Column.values && value instanceof Map.Entry<?, ?> entry) {
                selected.add(entry.getValue());
            } else if (key == Column.values && value instanceof Map<?, ?> map) {
                selected.addAll(map.values());
            } else if (key instanceof String && value instanceof Map<?, ?> map && map.containsKey(key)) {
                selected.add(map.get(key));
            }
        }
        return selected.isEmpty() ? valuesByLabel.getOrDefault(key, List.of()) : selected;
    }
}
