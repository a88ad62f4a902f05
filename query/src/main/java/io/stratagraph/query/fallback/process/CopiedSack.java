package io.stratagraph.query.fallback.process;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.fallback.structure.WorkBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The sack of a traverser that descends from a copy of a merged one. Each copy has the whole sack, so a merge takes it from only one
 * copy: the first that arrives.
 *
 * @param copies by the identity of each traverser that was split, the copy from which {@code value} derives
 */
record CopiedSack(@Nullable Object value, Map<Object, Copy> copies) {
    /** {@code isOnlySource} is false once the sack has been merged with one that does not derive from this copy. */
    record Copy(long number, boolean isOnlySource) {}

    /** Returns the sack for the copy with {@code copyNumber} of the traverser that {@code origin} identifies. */
    static @Nullable Object markCopy(@Nullable Object sack, Object origin, long copyNumber) {
        if (sack == null) {
            return null;
        }
        Map<Object, Copy> copies = new HashMap<>(getCopies(sack));
        copies.put(origin, new Copy(copyNumber, true));
        return new CopiedSack(getValue(sack), copies);
    }

    static @Nullable Object removeMark(@Nullable Object sack, Object origin) {
        if (!(sack instanceof CopiedSack copied)) {
            return sack;
        }
        Map<Object, Copy> copies = new HashMap<>(copied.copies);
        copies.remove(origin);
        return copies.isEmpty() ? copied.value : new CopiedSack(copied.value, copies);
    }

    static @Nullable Object getValue(@Nullable Object sack) {
        return sack instanceof CopiedSack copied ? copied.value : sack;
    }

    static @Nullable Object replaceValue(@Nullable Object sack, @Nullable Object value) {
        return sack instanceof CopiedSack copied && value != null ? new CopiedSack(value, copied.copies) : value;
    }

    static @Nullable Object mergeSacks(
            @Nullable Object first,
            @Nullable Object second,
            BinaryOperator<@Nullable Object> merger,
            WorkBudget budget) {
        if (!(first instanceof CopiedSack || second instanceof CopiedSack)) {
            return merger.apply(first, second);
        }
        Map<Object, Copy> firstCopies = getCopies(first);
        Map<Object, Copy> secondCopies = getCopies(second);
        boolean overlaps = false;
        boolean isFirstRedundant = false;
        for (Map.Entry<Object, Copy> entry : secondCopies.entrySet()) {
            Copy other = firstCopies.get(entry.getKey());
            if (other != null && other.number != entry.getValue().number) {
                if (entry.getValue().isOnlySource) {
                    return first;
                }
                overlaps = true;
                isFirstRedundant |= other.isOnlySource;
            }
        }
        if (isFirstRedundant) {
            return second;
        }
        if (overlaps) {
            throw StratagraphException.invalidRequest(
                    "The merge operator of withSack() would count a sack twice: a step ran once per traverser of a bulk, and its"
                            + " results merged with different traversers before they met again. Read the sack before that step");
        }
        budget.chargeWork(firstCopies.size() + secondCopies.size());
        Map<Object, Copy> copies = new HashMap<>();
        firstCopies.forEach((origin, copy) -> copies.put(origin, mergeCopies(copy, secondCopies.get(origin))));
        secondCopies.forEach((origin, copy) -> copies.putIfAbsent(origin, mergeCopies(copy, null)));
        return new CopiedSack(merger.apply(getValue(first), getValue(second)), copies);
    }

    private static Copy mergeCopies(Copy copy, @Nullable Copy other) {
        return new Copy(copy.number, copy.isOnlySource && other != null && other.isOnlySource);
    }

    private static Map<Object, Copy> getCopies(@Nullable Object sack) {
        return sack instanceof CopiedSack copied ? copied.copies : Map.of();
    }
}
