package io.stratagraph.query.language;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.tinkerpop.gremlin.process.traversal.Operator;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.jspecify.annotations.Nullable;

/**
 * Marks the collections that {@code addAll} may modify. Any other left operand may be a property value that the transaction holds.
 */
final class OwnedCollections {

    private interface Owned {}

    private static final class OwnedList extends ArrayList<Object> implements Owned {}

    private static final class OwnedSet extends LinkedHashSet<Object> implements Owned {}

    private static final class OwnedMap extends LinkedHashMap<Object, Object> implements Owned {}

    private static final class OwnedSuspectMap extends SuspectMap implements Owned {
        OwnedSuspectMap(Map<?, ?> entries) {
            super(entries);
        }
    }

    private OwnedCollections() {}

    /** Returns {@code value}, or a shallow copy if it is a collection or a map that a property could hold. */
    static @Nullable Object toOwned(@Nullable Object value) {
        return switch (value) {
            case Owned _, BulkSet<?> _ -> value;
            case Set<?> _ -> Operator.addAll.apply(new OwnedSet(), value);
            case List<?> _ -> Operator.addAll.apply(new OwnedList(), value);
            case SuspectMap map when SuspectMap.isSuspect(map) -> new OwnedSuspectMap(map);
            case Map<?, ?> _ -> Operator.addAll.apply(new OwnedMap(), value);
            case null, default -> value;
        };
    }
}
