package io.stratagraph.model.graph;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The decoded values of a key that has many. It computes its size estimate once, because a write transaction caches whole records and
 * estimates one at each read. Immutable and thread-safe.
 */
final class SizedValueList extends AbstractList<PropertyValue> implements RandomAccess {
    /** A shorter list is cheap to estimate again. */
    static final int MIN_VALUE_COUNT = 64;

    private final List<PropertyValue> values;

    /** 0 until the first estimate. */
    private volatile long byteCount;

    SizedValueList(PropertyValue[] values) {
        this.values = List.of(values);
    }

    long estimateBytes() {
        if (byteCount == 0) {
            byteCount = RecordSizes.sumPropertyBytes(values);
        }
        return byteCount;
    }

    @Override
    public PropertyValue get(int index) {
        return values.get(index);
    }

    @Override
    public int size() {
        return values.size();
    }

    @Override
    public Object[] toArray() {
        return values.toArray();
    }
}
