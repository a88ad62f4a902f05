package io.stratagraph.transaction.read;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the {@linkplain PropertyFilter#isLarge large} filters of {@code query} on the front server.
 *
 * @param storageQuery the rest of {@code query}, which also returns the keys that those filters test
 */
record FrontFilters(VertexQuery query, VertexQuery storageQuery) {
    /** Returns null if storage can evaluate all of {@code query}. */
    static @Nullable FrontFilters trySplit(VertexQuery query) {
        if (!PropertyFilter.hasLargeFilter(query.filters())) {
            return null;
        }
        List<String> returnedKeys = query.returnsRecord() ? query.propertyKeys() : List.of();
        Set<String> keys = new LinkedHashSet<>(returnedKeys == null ? List.of() : returnedKeys);
        List<PropertyFilter> smallFilters = new ArrayList<>();
        for (PropertyFilter filter : query.filters()) {
            if (filter.isLarge()) {
                keys.add(filter.key());
            } else {
                smallFilters.add(filter);
            }
        }
        return new FrontFilters(
                query,
                new VertexQuery(query.labels(), smallFilters, true, returnedKeys == null ? null : List.copyOf(keys)));
    }

    /** Converts a result of {@link #storageQuery} to that of {@link #query}, which is null if the vertex does not match. */
    @Nullable
    VertexRecord filterRecord(@Nullable VertexRecord record) {
        if (record == null || !query.filters().stream().allMatch(filter -> !filter.isLarge() || filter.test(record))) {
            return null;
        }
        List<String> returnedKeys = query.propertyKeys();
        if (returnedKeys == null) {
            return record;
        }
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>(record.properties());
        properties.keySet().retainAll(returnedKeys);
        return new VertexRecord(record.id(), record.label(), properties);
    }
}
