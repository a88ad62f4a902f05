package io.stratagraph.transaction;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.ValuePredicate;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.GremlinValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored vertices that have given values of an indexed key, and the results of whole searches, read together before a series of upserts asks for them one by one.
 * A snapshot never changes, so no write invalidates them. Performs no I/O.
 */
final class ValueOwners {
    /** A search that finds more is discarded, since its values are not selective. */
    static final int MAX_HIT_COUNT = 8192;

    private static final long MAX_BYTES = 16 << 20;
    private static final int ENTRY_BYTES = 128;

    private record Key(List<String> labels, String property, Object equalityKey) {}

    private record SearchKey(boolean findsEdges, List<String> labels, Set<PropertyFilter> filters) {}

    private final Map<Key, List<VertexRecord>> owners = new HashMap<>();
    private final Map<SearchKey, List<VertexRecord>> results = new HashMap<>();
    private long byteCount;

    /** Records that {@code hits} are all vertices with {@code labels} whose {@code property} has one of {@code values}. */
    void addOwners(List<String> labels, String property, List<Object> values, List<VertexRecord> hits) {
        long addedBytes = RecordSizes.estimateRecordBytes(hits) + (long) ENTRY_BYTES * values.size();
        if (byteCount + addedBytes > MAX_BYTES) {
            clear();
        }
        Map<Key, List<VertexRecord>> added = new HashMap<>();
        values.forEach(value -> added.put(
                new Key(labels, property, Objects.requireNonNull(GremlinValues.findEqualityKey(value))),
                new ArrayList<>(1)));
        for (VertexRecord hit : hits) {
            for (PropertyValue stored : hit.getValues(property)) {
                Object equalityKey = GremlinValues.findEqualityKey(stored.value());
                if (equalityKey == null || addedBytes > MAX_BYTES) {
                    // Such a number may equal any of the values after rounding.
                    return;
                }
                List<VertexRecord> list = added.get(new Key(labels, property, equalityKey));
                if (list != null && (list.isEmpty() || !list.getLast().id().equals(hit.id()))) {
                    list.add(hit);
                }
            }
        }
        owners.putAll(added);
        byteCount += addedBytes;
    }

    /** Records that {@code hits} are all results of a search. Edges have the form that {@link IndexedEdges} gives them. */
    void addResults(boolean findsEdges, List<String> labels, List<PropertyFilter> filters, List<VertexRecord> hits) {
        long addedBytes = RecordSizes.estimateRecordBytes(hits) + (long) ENTRY_BYTES * (1 + filters.size());
        if (byteCount + addedBytes > MAX_BYTES) {
            clear();
        } else {
            results.put(new SearchKey(findsEdges, labels, Set.copyOf(filters)), hits);
            byteCount += addedBytes;
        }
    }

    /** Returns what {@link #addResults} has recorded, or null. */
    @Nullable
    List<VertexRecord> findResults(boolean findsEdges, List<String> labels, List<PropertyFilter> filters) {
        return results.isEmpty() ? null : results.get(new SearchKey(findsEdges, labels, Set.copyOf(filters)));
    }

    /** Returns the stored matches of {@code query}, or null if they are not known. */
    @Nullable
    List<VertexRecord> findMatches(VertexQuery query) {
        for (PropertyFilter filter : owners.isEmpty() ? List.<PropertyFilter>of() : query.filters()) {
            ValuePredicate predicate = filter.predicates().getFirst();
            Object equalityKey =
                    predicate.operator() == Operator.EQ ? GremlinValues.findEqualityKey(predicate.operand()) : null;
            List<VertexRecord> candidates =
                    equalityKey == null ? null : owners.get(new Key(query.labels(), filter.key(), equalityKey));
            if (candidates != null) {
                return candidates.stream().filter(query::matches).toList();
            }
        }
        return findResults(false, query.labels(), query.filters());
    }

    long getByteCount() {
        return byteCount;
    }

    void clear() {
        owners.clear();
        results.clear();
        byteCount = 0;
    }
}
