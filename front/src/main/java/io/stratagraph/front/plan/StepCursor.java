package io.stratagraph.front.plan;

import static io.stratagraph.front.plan.DeclinedException.castOrDecline;
import static io.stratagraph.front.plan.DeclinedException.declineUnless;

import io.stratagraph.front.query.TieBreaker;
import io.stratagraph.model.ElementId;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode.Instruction;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.jspecify.annotations.Nullable;

/**
 * A position in the steps of one traversal, with the look-ahead on which pushdown is based, and the conversions of step
 * arguments. A conversion declines for any argument that it does not expect.
 */
final class StepCursor {

    /** A sort by one property, of which only the first {@code limit} rows are used. */
    record TopRows(PropertyOrder order, long limit) {}

    private static final String END = "";
    private static final Object[] NO_ARGUMENTS = {};

    private final List<Instruction> steps;

    /** How many results per group the consumer of this traversal uses at most. */
    private final long resultLimit;

    /** What the consumer reads from an element that is a result. */
    private final KeyDemand resultKeys;

    private int position;

    StepCursor(Bytecode bytecode, long resultLimit, KeyDemand resultKeys) {
        declineUnless(bytecode.getSourceInstructions().isEmpty(), "The traversal has source instructions");
        this.steps = bytecode.getStepInstructions();
        this.resultLimit = resultLimit;
        this.resultKeys = resultKeys;
    }

    boolean hasNext() {
        return position < steps.size();
    }

    Instruction next() {
        return steps.get(position++);
    }

    /** Consumes and returns the next step if it is named {@code name}. */
    @Nullable
    Instruction nextIf(String name) {
        return peekName().equals(name) ? next() : null;
    }

    String peekName() {
        return peekName(0);
    }

    /** Returns the name of the step at {@code offset} from the position, or an empty string past the end. */
    String peekName(int offset) {
        return position + offset < steps.size() ? steps.get(position + offset).getOperator() : END;
    }

    Object[] peekArguments(int offset) {
        return position + offset < steps.size() ? steps.get(position + offset).getArguments() : NO_ARGUMENTS;
    }

    /** Returns how many rows per group the remaining steps use at most. */
    long peekLimit() {
        return peekLimit(0);
    }

    /** Returns the sort by one property key that the remaining steps begin with, if a limit follows it. */
    @Nullable
    TopRows peekTopRows() {

        if (!peekName(0).equals("order")
                || peekArguments(0).length > 0
                || !peekName(1).equals("by")
                || peekArguments(2).length != 1
                || !(peekArguments(2)[0] instanceof TieBreaker tieBreaker)
                || tieBreaker.order().key().isEmpty()) {
            return null;
        }
        long limit = peekLimit(3);
        return limit == Operator.UNBOUNDED ? null : new TopRows(tieBreaker.order(), limit);
    }

    /**
     * Returns what the remaining steps read from the current element before they leave it, or {@code unknown} if a step
     * intervenes that may read anything.
     */
    KeyDemand peekKeys(KeyDemand unknown) {
        List<String> sortKeys = new ArrayList<>(0);
        for (int offset = 0; ; offset++) {
            Object[] arguments = peekArguments(offset);
            KeyDemand demand = switch (peekName(offset)) {
                case "limit", "range", "skip", "dedup", "order", "identity" -> null;
                case "by" ->
                    arguments.length > 0
                                    && (arguments[0] instanceof TieBreaker
                                            || (arguments[0] instanceof String key && sortKeys.add(key)))
                            ? null
                            : unknown;
                case "values", "valueMap", "elementMap" -> KeyDemand.ofArguments(selectStrings(arguments));
                case "label" -> KeyDemand.LABEL;
                case "id", "count", "inV", "outV", "otherV", "bothV", "discard" -> KeyDemand.NONE;
                case END -> resultKeys.needsRecord() ? resultKeys : unknown;
                default -> unknown;
            };
            if (demand != null) {
                return sortKeys.isEmpty() ? demand : demand.addKeys(sortKeys);
            }
        }
    }

    private static List<String> selectStrings(Object[] arguments) {
        List<String> strings = new ArrayList<>(arguments.length);
        for (Object argument : arguments) {
            if (argument instanceof String text) {
                strings.add(text);
            }
        }
        return strings;
    }

    private long peekLimit(int startOffset) {
        for (int offset = startOffset; ; offset++) {
            switch (peekName(offset)) {
                case "id", "label", "inV", "outV", "otherV", "as", "identity", "valueMap", "elementMap" -> {}
                case "limit", "range" -> {
                    return toRange(steps.get(position + offset)).high();
                }
                case END -> {
                    return resultLimit;
                }
                default -> {
                    return Operator.UNBOUNDED;
                }
            }
        }
    }

    /** Converts {@code limit}, {@code range} or {@code skip} in the global scope. */
    static Range toRange(Instruction step) {
        Object[] arguments = step.getArguments();
        declineUnless(arguments.length == (step.getOperator().equals("range") ? 2 : 1), "A range has a scope");
        long last = toLong(arguments[arguments.length - 1]);
        long high = last == -1 ? Operator.UNBOUNDED : last;
        Range range = switch (step.getOperator()) {
            case "limit" -> new Range(0, high);
            case "skip" -> new Range(last, Operator.UNBOUNDED);
            default -> new Range(toLong(arguments[0]), high);
        };
        declineUnless(range.low() >= 0 && range.low() <= range.high(), "A range is not legal");
        return range;
    }

    static long toLong(@Nullable Object argument) {
        declineUnless(GremlinValues.isIntegral(argument), "An argument is not an integer");
        return castOrDecline(argument, Number.class).longValue();
    }

    /** Converts a label or a property key. TinkerPop reserves those that begin with a tilde. */
    static String toKey(@Nullable Object argument) {
        String key = castOrDecline(argument, String.class);
        declineUnless(!key.isEmpty() && key.charAt(0) != '~', "A name is empty or hidden");
        return key;
    }

    /** Converts distinct labels or property keys. */
    static List<String> toKeys(Object[] arguments) {
        List<String> keys = new ArrayList<>(arguments.length);
        for (Object argument : arguments) {
            String key = toKey(argument);
            declineUnless(!keys.contains(key), "A name is repeated");
            keys.add(key);
        }
        return keys;
    }

    static ElementId toVertexId(@Nullable Object argument) {
        return castOrDecline(
                ElementId.tryConvert(argument instanceof Vertex vertex ? vertex.id() : argument), ElementId.class);
    }

    /** Returns the items of the only argument if that is a collection, and otherwise the arguments. */
    static Collection<?> unrollArguments(Object[] arguments) {
        return arguments.length == 1 && arguments[0] instanceof Collection<?> items ? items : Arrays.asList(arguments);
    }

    static Object getOnlyArgument(Instruction step) {
        declineUnless(step.getArguments().length == 1, "A step does not have exactly one argument");
        return castOrDecline(step.getArguments()[0], Object.class);
    }

    static void requireNoArguments(Instruction step) {
        declineUnless(step.getArguments().length == 0, "A step has unexpected arguments");
    }
}
