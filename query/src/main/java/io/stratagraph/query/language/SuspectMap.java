package io.stratagraph.query.language;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.value.CanonicalValues;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Merge;
import org.apache.tinkerpop.gremlin.process.traversal.Path;
import org.apache.tinkerpop.gremlin.structure.VertexProperty.Cardinality;
import org.jspecify.annotations.Nullable;

/**
 * A map that may have lost entries: the JavaScript driver sends a {@code Set}, or a {@code Map} inside a plain object, as an empty
 * map. It works as any other map until it is stored, compared, or matched by a merge, which fails the request.
 *
 * <p>Bytecode holds {@link #PLACEHOLDER} instead, because TinkerPop copies every map that it adds to bytecode. The executor accepts
 * no such literal, so only the fallback meets these maps.
 */
public class SuspectMap extends LinkedHashMap<Object, Object> {
    /** Stands for an empty suspect map in bindings and bytecode. */
    public static final Object PLACEHOLDER = new Placeholder();

    private static final ScopedValue<AtomicBoolean> HAS_MISSED_KEY = ScopedValue.newInstance();

    private record Placeholder() {}

    /** A map to which a step has added entries was the seed of a reduction, and is no longer suspect. */
    private final int initialSize;

    public SuspectMap(Map<?, ?> entries) {
        super(entries);
        initialSize = entries.size();
    }

    /** Returns the scope of one statement, in which a key that is missed in a suspect map makes {@link #checkNoMissedKey} throw. */
    public static ScopedValue.Carrier createStatementScope() {
        return ScopedValue.where(HAS_MISSED_KEY, new AtomicBoolean());
    }

    /** Throws {@code INVALID_REQUEST} if the current statement has missed a key, since any value that it computes may depend on that. */
    public static void checkNoMissedKey() {
        if (HAS_MISSED_KEY.get().get()) {
            throw createRefusal();
        }
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        boolean hasKey = super.containsKey(key);
        // Steps select by string keys. The prefetch probes every literal map for tokens such as T.id.
        if (!hasKey && key instanceof String) {
            recordMissedKey();
        }
        return hasKey;
    }

    /** Makes {@link #checkNoMissedKey} throw for the rest of the statement, unless this map is no longer suspect. */
    public void recordMissedKey() {
        if (HAS_MISSED_KEY.isBound() && isSuspect(this)) {
            HAS_MISSED_KEY.get().set(true);
        }
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        return containsKey(key) ? super.get(key) : null;
    }

    public static boolean isSuspect(@Nullable Object value) {
        return value instanceof Placeholder || (value instanceof SuspectMap map && map.size() == map.initialSize);
    }

    /** Returns {@code merged}, the result of {@code merge()}, as a suspect map if {@code input} or {@code operand} is one. */
    public static Object propagateSuspicion(Object merged, @Nullable Object input, @Nullable Object operand) {
        return merged instanceof Map<?, ?> entries && (isSuspect(input) || isSuspect(operand))
                ? new SuspectMap(entries)
                : merged;
    }

    /** Returns whether {@code value}, which may be bytecode, is or contains a suspect map. */
    public static boolean occursIn(@Nullable Object value) {
        return isSuspect(value)
                || switch (value) {
                    case String _, Number _ -> false;
                    case Collection<?> items -> occursInAny(CanonicalValues.ignoreBulk(items));
                    case Map<?, ?> map -> occursIn(map.entrySet());
                    case Map.Entry<?, ?> entry -> occursIn(entry.getKey()) || occursIn(entry.getValue());
                    case Path path -> occursIn(path.objects());
                    case Bytecode traversal ->
                        occursIn(traversal.getSourceInstructions()) || occursIn(traversal.getStepInstructions());
                    case Bytecode.Instruction step -> occursIn(Arrays.asList(step.getArguments()));
                    case null, default -> false;
                };
    }

    private static boolean occursInAny(Collection<?> items) {
        for (Object item : items) {
            if (occursIn(item)) {
                return true;
            }
        }
        return false;
    }

    /** Throws {@code INVALID_REQUEST} if {@code value} is or contains a suspect map. */
    public static void checkAbsent(@Nullable Object value) {
        if (occursIn(value)) {
            throw createRefusal();
        }
    }

    public static StratagraphException createRefusal() {
        return StratagraphException.invalidRequest(
                "the JavaScript driver sends a Set as an empty map, and so a Map inside a plain object; pass an array or only Maps, or write an empty map as [:] in a script");
    }

    /** Refuses an injected placeholder, and replaces one that is itself the map of properties of {@code step}, which cannot have been a {@code Set}. */
    static void resolveArguments(Bytecode.Instruction step) {
        @Nullable Object[] arguments = step.getArguments();
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index] instanceof Placeholder) {
                boolean isPropertyMap = switch (step.getOperator()) {
                    case "inject" -> throw createRefusal();
                    case "option" -> arguments[0] instanceof Merge;
                    case "property" -> index == 0 || (index == 1 && arguments[0] instanceof Cardinality);
                    default -> false;
                };
                if (isPropertyMap) {
                    arguments[index] = new LinkedHashMap<>();
                }
            }
        }
    }
}
