package io.stratagraph.storage.graph;

import io.stratagraph.model.query.EncodedFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.VertexRow;

/** Evaluates the labels and filters of a {@link VertexQuery} on stored rows, decoding only the filtered values. */
final class VertexMatcher {
    private final byte[][] labels;
    private final EncodedFilter[] filters;
    private final byte[][] filterKeys;

    VertexMatcher(VertexQuery query, NameDictionary names) {
        labels = names.encodeAll(query.labels());
        filters = EncodedFilter.compileFilters(query.filters());
        filterKeys = new byte[filters.length][];
        for (int index = 0; index < filterKeys.length; index++) {
            filterKeys[index] = names.encode(query.filters().get(index).key());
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
                    || !filters[index].testValues(
                            row.array(), fields.newValuesReader().getPosition())) {
                return false;
            }
        }
        return true;
    }
}
