package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.KeyPrefixes;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.Arrays;

/** The keys with {@code fromKey <= key < toKey}. */
record KeyRange(byte[] fromKey, byte[] toKey) {
    static KeyRange ofSpace(KeyLayout layout, KeySpace space) {
        return new KeyRange(layout.getFirstKey(space), layout.getEndKey(space));
    }

    static KeyRange ofPrefix(byte[] keyPrefix) {
        return new KeyRange(keyPrefix, KeyPrefixes.getPrefixEnd(keyPrefix));
    }

    static KeyRange ofKey(byte[] key) {
        return new KeyRange(key, KeyLayout.getSuccessor(key));
    }

    boolean isEmpty() {
        return Arrays.compareUnsigned(fromKey, toKey) >= 0;
    }

    boolean containsKey(byte[] key) {
        return Arrays.compareUnsigned(fromKey, key) <= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }

    KeyRange intersect(KeyRange other) {
        return new KeyRange(KeyLayout.max(fromKey, other.fromKey), KeyLayout.min(toKey, other.toKey));
    }

    /** Keeps the keys that follow {@code key} in ascending order, or in descending order if {@code reverse}. */
    KeyRange startAfter(byte[] key, boolean reverse) {
        return intersect(reverse ? new KeyRange(fromKey, key) : new KeyRange(KeyLayout.getSuccessor(key), toKey));
    }

    /** Keeps at least the keys of the sorted {@code list} whose order value satisfies {@code predicate}. */
    KeyRange narrow(EdgeList list, ValuePredicate predicate) {
        Object operand = predicate.operand();
        return switch (predicate.operator()) {
            case LT, LTE -> limitValues(list, operand, true);
            case GT, GTE -> limitValues(list, operand, false);
            case EQ -> limitValues(list, operand, true).limitValues(list, operand, false);
            default -> this;
        };
    }

    /** Keeps at least the keys of {@code list} whose order value is at most ({@code upper}) or at least {@code bound}. */
    KeyRange limitValues(EdgeList list, Object bound, boolean upper) {
        byte[] encoded = list.orderType().encodeBound(bound, upper);
        if (encoded == null) {
            return this;
        }
        byte[] boundKey = KeyLayout.concatenate(list.prefix(), encoded);
        return intersect(
                upper ? new KeyRange(boundKey, toKey) : new KeyRange(fromKey, KeyPrefixes.getPrefixEnd(boundKey)));
    }
}
