package io.stratagraph.storage.graph;

import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.VertexRow;
import java.util.List;

/** Evaluates the labels and filters of a {@link VertexQuery} on stored rows, decoding only the filtered values. */
final class VertexMatcher {
    private final byte[][] labels;
    private final List<PropertyFilter> filters;
    private final byte[][] filterKeys;

    VertexMatcher(VertexQuery query, NameDictionary names) {
        labels = names.encodeAll(query.labels());
        filters = query.filters();
        filterKeys = new byte[filters.size()][];
        for (int index = 0; index < filterKeys.length; index++) {
            filterKeys[index] = names.encode(filters.get(index).key());
        }
    }

    /** An empty {@code row} is an absent vertex. */
    boolean matches(Slice row) {
        if (row.isEmpty() || !NameDictionary.isAcceptedAt(row.array(), row.offset(), labels)) {
            return false;
        }
        for (int index = 0; index < filterKeys.length; index++) {
            VertexRow fields = VertexRow.open(row);
            if (!fields.findField(filterKeys[index])
                    || !filters.get(index).testEncodedValues(fields.newValuesReader())) {
                return false;
            }
        }
        return true;
    }
}
