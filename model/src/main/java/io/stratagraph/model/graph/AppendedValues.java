package io.stratagraph.model.graph;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of a property's values that shares an array with the lists that were made by appending to it, so that
 * {@code n} appends take linear time. One thread appends; any thread to which a list is safely published may read it.
 */
public final class AppendedValues extends AbstractList<PropertyValue> implements RandomAccess {
    /** Each slot is written once, so those below {@code size} never change. */
    private final PropertyValue[] slots;

    /** The same object for all lists of one chain of appends, of which each is a prefix of the longer ones. */
    private final Object chain;

    private final int size;
    private boolean hasSuccessor;

    private AppendedValues(PropertyValue[] slots, Object chain, int size) {
        this.slots = slots;
        this.chain = chain;
        this.size = size;
    }

    /** Returns {@code values} followed by {@code value}. */
    public static List<PropertyValue> appendValue(List<PropertyValue> values, PropertyValue value) {
        int size = values.size();
        if (size == 0) {
            return List.of(value);
        }
        AppendedValues last = values instanceof AppendedValues list && !list.hasSuccessor ? list : null;
        PropertyValue[] slots =
                last != null && size < last.slots.length ? last.slots : values.toArray(new PropertyValue[2 * size]);
        slots[size] = value;
        if (last != null) {
            last.hasSuccessor = true;
        }
        return new AppendedValues(slots, last == null ? new Object() : last.chain, size + 1);
    }

    /** Returns the length of a common prefix of two lists, in constant time: 0 unless appends made one from the other. */
    @SuppressWarnings("ReferenceEquality")
    public static int countSharedValues(List<PropertyValue> first, List<PropertyValue> second) {
        return first instanceof AppendedValues left
                        && second instanceof AppendedValues right
                        && left.chain == right.chain
                ? Math.min(left.size, right.size)
                : 0;
    }

    /** Returns those of {@code values} that {@code previous} may lack. */
    public static List<PropertyValue> listNewValues(List<PropertyValue> previous, List<PropertyValue> values) {
        int sharedCount = countSharedValues(previous, values);
        return sharedCount == 0 ? values : values.subList(sharedCount, values.size());
    }

    @Override
    public PropertyValue get(int index) {
        return slots[Objects.checkIndex(index, size)];
    }

    @Override
    public int size() {
        return size;
    }
}
