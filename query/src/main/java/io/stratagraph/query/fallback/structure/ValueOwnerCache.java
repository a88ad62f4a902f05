package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.Operator;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.runtime.Futures;
import io.stratagraph.transaction.GraphReader;
import io.stratagraph.transaction.VertexSearch;
import io.stratagraph.transaction.read.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The vertices that have given values of an indexed property, read in batches before a series of upserts asks for them one by one.
 *
 * <p>Invariant: an entry holds every vertex with its label that has its value now, and maybe one that has lost it. So
 * writing a value evicts the entries of all values that it may equal, and nothing else has to.
 */
final class ValueOwnerCache {
    /** A property key and the equality key of a value. */
    private record Key(String property, Object equalityKey) {
        static @Nullable Key tryCreate(String property, Object value) {
            Object equalityKey = GremlinValues.findEqualityKey(value);
            return equalityKey == null ? null : new Key(property, equalityKey);
        }

        static @Nullable Key tryCreate(PropertyFilter filter) {
            return filter.predicates().size() == 1
                            && filter.predicates().getFirst().operator() == Operator.EQ
                    ? tryCreate(filter.key(), filter.predicates().getFirst().operand())
                    : null;
        }
    }

    private record Entry(Key key, List<String> labels, Page<VertexRecord> owners) {}

    /** Not a sublist, whose members {@link RetainedSize} would count once for each. */
    private record Position(List<Object> column, int index) {
        /** Returns the value at the position and those that follow it. */
        List<Object> listValues() {
            return column.subList(index, Math.min(column.size(), index + READ_AHEAD_VALUE_COUNT));
        }
    }

    private static final int READ_AHEAD_VALUE_COUNT = 256;

    /** A read-ahead that finds more vertices is discarded, since the values are not selective. */
    private static final int MAX_READ_AHEAD_HIT_COUNT = 8 * READ_AHEAD_VALUE_COUNT;

    private final Map<String, Map<Key, Entry>> entriesByProperty = new HashMap<>();

    /** The first position of each literal of the query. */
    private final Map<Object, Position> upcomingValues = new HashMap<>();

    private final Set<Key> readAheadKeys = new HashSet<>();

    /** Makes a search for one of {@code column}, which are strings or integers, also read the owners of the next ones. */
    void expectValues(List<Object> column) {
        for (int index = 0; index < column.size() - 1; index++) {
            upcomingValues.putIfAbsent(column.get(index), new Position(column, index));
        }
    }

    /** Reads the owners of the upcoming values, if {@code query} tests for an expected value for the first time. */
    void readAhead(TransactionBridge bridge, VertexQuery query) {
        for (PropertyFilter filter : upcomingValues.isEmpty() ? List.<PropertyFilter>of() : query.filters()) {
            Key key = Key.tryCreate(filter);
            Position position =
                    upcomingValues.get(filter.predicates().getFirst().operand());
            List<Object> values = position == null ? null : position.listValues();
            if (key != null && values != null && !readAheadKeys.contains(key) && findCandidates(query) == null) {
                values.forEach(value -> readAheadKeys.add(Key.tryCreate(filter.key(), value)));
                bridge.read(reader -> readColumn(reader, query, filter.key(), values))
                        .forEach(this::addEntry);
            }
        }
    }

    private static CompletableFuture<List<Entry>> readColumn(
            GraphReader reader, VertexQuery query, String property, List<Object> values) {
        VertexSearch search = reader.planSearch(new VertexQuery(
                query.labels(), List.of(PropertyFilter.of(property, Operator.WITHIN, values)), true, null));
        if (search.isScan() || search.usesClaims() != reader.planSearch(query).usesClaims()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return reader.findVertices(search, MAX_READ_AHEAD_HIT_COUNT)
                .thenCompose(page -> page.collectItems(MAX_READ_AHEAD_HIT_COUNT))
                .thenApply(hits -> hits.size() < MAX_READ_AHEAD_HIT_COUNT
                        ? groupByValue(hits, query.labels(), property, values)
                        : List.of());
    }

    /** Returns an entry for each of {@code values}, whose owners are in the order of {@code hits}. */
    private static List<Entry> groupByValue(
            List<VertexRecord> hits, List<String> labels, String property, List<Object> values) {
        Map<Key, List<VertexRecord>> ownersByKey = new HashMap<>();
        values.forEach(value -> ownersByKey.put(Key.tryCreate(property, value), new ArrayList<>()));
        for (VertexRecord hit : hits) {
            Set<Key> keys = new HashSet<>();
            for (PropertyValue stored : hit.getValues(property)) {
                Key key = Key.tryCreate(property, stored.value());
                if (key != null) {
                    keys.add(key);
                } else {
                    values.stream()
                            .filter(value -> GremlinValues.areEqual(stored.value(), value))
                            .forEach(value -> keys.add(Key.tryCreate(property, value)));
                }
            }
            keys.stream().map(ownersByKey::get).filter(Objects::nonNull).forEach(owners -> owners.add(hit));
        }
        return ownersByKey.entrySet().stream()
                .map(group -> new Entry(group.getKey(), labels, Page.ofLast(group.getValue())))
                .toList();
    }

    /** Reads the owners of the unique values that {@code queries} test for. */
    void loadOwners(TransactionBridge bridge, List<VertexQuery> queries) {
        for (int start = 0; start < queries.size(); start += BatchSize.MAX_SIZE) {
            List<VertexQuery> batch = queries.subList(start, Math.min(queries.size(), start + BatchSize.MAX_SIZE));
            bridge.read(reader -> readEntries(reader, batch)).forEach(this::addEntry);
        }
    }

    private static CompletableFuture<List<Entry>> readEntries(GraphReader reader, List<VertexQuery> queries) {
        List<CompletableFuture<Entry>> reads = new ArrayList<>();
        for (VertexQuery query : queries) {
            for (PropertyFilter filter : query.filters()) {
                Key key = Key.tryCreate(filter);
                VertexSearch search = reader.planSearch(new VertexQuery(query.labels(), List.of(filter), true, null));
                if (key != null && search.usesClaims()) {
                    reads.add(
                            reader.findVertices(search, 1).thenApply(owners -> new Entry(key, query.labels(), owners)));
                }
            }
        }
        return Futures.collectAll(reads);
    }

    /** Returns a superset of the vertices that match {@code query}, or null if none is cached. */
    @Nullable
    Page<VertexRecord> findCandidates(VertexQuery query) {
        for (PropertyFilter filter : entriesByProperty.isEmpty() ? List.<PropertyFilter>of() : query.filters()) {
            Map<Key, Entry> entries = entriesByProperty.get(filter.key());
            Entry entry = entries == null ? null : entries.get(Key.tryCreate(filter));
            if (entry != null && entry.labels().equals(query.labels())) {
                return entry.owners();
            }
        }
        return null;
    }

    void evictValues(String property, List<PropertyValue> values) {
        Map<Key, Entry> entries = entriesByProperty.get(property);
        if (entries == null) {
            return;
        }
        for (PropertyValue written : values) {
            Key key = Key.tryCreate(property, written.value());
            if (key != null) {
                entries.remove(key);
            } else if (written.value() instanceof Number) {
                entriesByProperty.remove(property);
            }
        }
    }

    private void addEntry(Entry entry) {
        entriesByProperty
                .computeIfAbsent(entry.key().property(), _ -> new HashMap<>())
                .put(entry.key(), entry);
    }
}
