package io.stratagraph.front.server.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/** Replaces the GraphBinary values that the Go driver misreads, or for which it panics where no application can recover. */
final class GoValues {
    private GoValues() {}

    /** Converts {@code value} itself, and none of its parts. */
    static @Nullable Object toReadableValue(@Nullable Object value) {
        return switch (value) {
            // The driver reads a byte as unsigned.
            case Byte number when number < 0 -> number.shortValue();
            case Set<?> items
            when !(items instanceof BulkSet)
                    && items.stream().filter(GoValues::isUncomparable).limit(2).count() == 2 -> new ArrayList<>(items);
            case null, default -> value;
        };
    }

    /** The driver compares the items of a set with {@code ==}, which panics for two slices or two maps. */
    private static boolean isUncomparable(@Nullable Object item) {
        return item instanceof Collection
                || item instanceof Map
                || item instanceof Map.Entry
                || item instanceof ByteBuffer;
    }
}
