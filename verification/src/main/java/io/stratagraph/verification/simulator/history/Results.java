package io.stratagraph.verification.simulator.history;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.query.VertexQuery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Compares the recorded result of a read with what the reference graph gives. */
final class Results {
    private Results() {}

    static void checkEqual(@Nullable Object expected, @Nullable Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new Violation("expected " + expected);
        }
    }

    /**
     * Requires {@code actual} to be as many of {@code matches}, each at most once, as {@code limit} allows. With an {@code order},
     * they must be the first ones; the order of ties is free.
     */
    static <T> void checkSelection(List<T> matches, List<T> actual, int limit, @Nullable Comparator<T> order) {
        List<T> expected =
                order == null ? matches : matches.stream().sorted(order).toList();
        Map<T, Integer> unseenCounts = new HashMap<>();
        matches.forEach(match -> unseenCounts.merge(match, 1, Integer::sum));
        boolean isValid = actual.size() == Math.min(limit, matches.size());
        for (int index = 0; isValid && index < actual.size(); index++) {
            T item = actual.get(index);
            isValid = unseenCounts.merge(item, -1, Integer::sum) >= 0
                    && (order == null || order.compare(item, expected.get(index)) == 0);
        }
        if (!isValid) {
            throw new Violation("expected %d of %s".formatted(Math.min(limit, matches.size()), expected));
        }
    }

    /** Returns the part of {@code vertex} that {@code query} asks for. */
    static VertexRecord project(VertexRecord vertex, VertexQuery query) {
        Map<String, List<PropertyValue>> properties = new TreeMap<>(vertex.properties());
        if (query.propertyKeys() != null) {
            properties.keySet().retainAll(query.propertyKeys());
        }
        return new VertexRecord(vertex.id(), vertex.label(), properties);
    }

    /** Orders by a property whose values are longs. */
    static <T> @Nullable Comparator<T> createOrder(
            @Nullable PropertyOrder order, BiFunction<T, String, @Nullable Object> getter) {
        if (order == null) {
            return null;
        }
        Comparator<T> ascending =
                Comparator.comparing(item -> (Long) Objects.requireNonNull(getter.apply(item, order.key())));
        return order.descending() ? ascending.reversed() : ascending;
    }
}
