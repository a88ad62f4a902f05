package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.AppendedValues;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.value.CanonicalValues;
import io.stratagraph.query.language.DetachedElements;
import io.stratagraph.query.language.SuspectMap;
import io.stratagraph.query.language.TieBreaker;
import io.stratagraph.query.language.VertexPropertyIds;
import io.stratagraph.transaction.TransactionLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.BulkSet;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.ElementHelper;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/**
 * A vertex of a transaction. Its record is loaded on first use.
 *
 * <p>Loading registers no read condition; each accessor registers exactly what it returns. Setting a single-valued
 * property therefore stays a blind write, also on a vertex that was loaded.
 */
public final class StoredVertex implements Vertex, TieBreaker.SortableVertex {
    private final TransactionGraph graph;
    private final ElementId id;
    private @Nullable Object clientId;

    private boolean loaded;
    /** Null until loaded, and for a vertex that does not exist. Includes the transaction's writes. */
    private @Nullable VertexRecord record;

    /** Whether {@link #record} is a private copy. A loaded one is shared with the transaction layer, and is never changed. */
    private boolean ownsRecord;

    /** Per key that was last written with set cardinality: the first index of each canonical value. */
    private @Nullable Map<String, Map<Object, Integer>> setIndexesByKey;

    /** Whether this request created the vertex. In each of its lists, the values with a derived id then precede the others. */
    private boolean isCreated;

    private boolean removed;

    /** The number of vertices that the request had dropped before this one. */
    private int dropIndex = Integer.MAX_VALUE;
    /** Whether reads are independent of other transactions: it is read-only, or it created the vertex. */
    private boolean untracked;

    private boolean existenceRegistered;
    private boolean allPropertiesRegistered;
    /** The keys that need no read condition: they have one, or the transaction has overwritten them. */
    private Set<String> settledKeys = Set.of();

    private @Nullable PrefetchGroup prefetchGroup;
    private int prefetchGroupIndex;

    StoredVertex(TransactionGraph graph, ElementId id) {
        this.graph = graph;
        this.id = id;
        this.untracked = graph.getBridge().isReadOnly();
    }

    @Override
    public ElementId getId() {
        return id;
    }

    boolean isLoaded() {
        return loaded;
    }

    boolean isRemoved() {
        return removed;
    }

    int getDropIndex() {
        return dropIndex;
    }

    /** Takes the result of a read, unless the state is already known. */
    void setLoaded(@Nullable VertexRecord stored) {
        if (!loaded) {
            loaded = true;
            record = stored;
        }
    }

    /** Takes the state of another loaded object for the same vertex. */
    void copyRecord(StoredVertex other) {
        setLoaded(other.record);
    }

    /** Takes a search hit, unless the vertex was written blindly after the page with the hit may have been read. */
    void setLoadedFromSearch(VertexRecord hit) {
        if (settledKeys.isEmpty()) {
            setLoaded(hit);
        }
    }

    void markCreated(VertexRecord created) {
        setLoaded(created);
        untracked = true;
        isCreated = true;
    }

    StoredVertex joinPrefetchGroup(PrefetchGroup newPrefetchGroup, int index) {
        prefetchGroup = newPrefetchGroup;
        prefetchGroupIndex = index;
        return this;
    }

    /** Returns this vertex's id first, then those of the members of its prefetch group that need the same read. */
    List<ElementId> selectBatch(int maxCount, Predicate<ElementId> needsRead) {
        return prefetchGroup == null
                ? List.of(id)
                : prefetchGroup.selectBatch(id, prefetchGroupIndex, maxCount, needsRead);
    }

    /** Returns false if the vertex is known not to match. Reads and registers nothing. */
    boolean mayMatch(VertexQuery query) {
        return !loaded || (record != null && query.matches(record));
    }

    boolean exists() {
        return readRecord() != null && !removed;
    }

    private @Nullable VertexRecord readRecord() {
        if (!loaded) {
            graph.getElements().loadWithPrefetchGroup(this);
        }
        registerExistence();
        return record;
    }

    /** Returns this vertex as a result, with its properties. The transaction decides whether that is a read. */
    public Vertex detachWithProperties() {
        if (graph.getBridge().registerReturnedProperties()) {
            readAllValues();
        } else if (!loaded) {
            graph.getElements().loadWithPrefetchGroup(this);
        }
        return DetachedElements.toVertex(
                record == null || removed ? new VertexRecord(id, label(), Map.of()) : record, true);
    }

    void registerExistence() {
        if (!untracked && !existenceRegistered) {
            existenceRegistered = true;
            graph.getBridge().registerRead(new ReadCondition.VertexExistence(id));
        }
    }

    List<PropertyValue> readValues(@Nullable String key) {
        VertexRecord current = readRecord();
        if (key == null || current == null || removed) {
            return List.of();
        }
        if (!untracked && !allPropertiesRegistered && settleKey(key)) {
            graph.getBridge().registerRead(new ReadCondition.Property(id, key));
        }
        return current.getValues(key);
    }

    private Map<String, List<PropertyValue>> readAllValues() {
        VertexRecord current = readRecord();
        if (!untracked && !allPropertiesRegistered) {
            allPropertiesRegistered = true;
            graph.getBridge().registerRead(new ReadCondition.AllProperties(id, List.copyOf(settledKeys)));
        }
        return current == null || removed ? Map.of() : current.properties();
    }

    private boolean settleKey(String key) {
        if (settledKeys.isEmpty()) {
            settledKeys = new HashSet<>();
        }
        return settledKeys.add(key);
    }

    void writeValues(String key, List<PropertyValue> values) {
        checkNotRemoved();
        graph.getSearch()
                .handleVertexWrite(Map.of(
                        key, record == null ? values : AppendedValues.listNewValues(record.getValues(key), values)));
        graph.getBridge().enqueuePropertyWrite(id, key, values);
        settleKey(key);
        if (setIndexesByKey != null) {
            setIndexesByKey.remove(key);
        }
        if (record != null) {
            if (!ownsRecord) {
                ownsRecord = true;
                record = new VertexRecord(id, record.label(), new LinkedHashMap<>(record.properties()));
            }
            record.properties().compute(key, (_, _) -> values.isEmpty() ? null : values);
        }
    }

    void checkNotRemoved() {
        if (removed) {
            throw new IllegalStateException("Vertex with id " + id + " was removed.");
        }
    }

    @Override
    public Object id() {
        if (clientId == null) {
            clientId = id.toValue();
        }
        return clientId;
    }

    @Override
    public String label() {
        VertexRecord current = readRecord();
        if (current == null) {
            throw new IllegalStateException("Vertex with id " + id + " was removed.");
        }
        return current.label();
    }

    @Override
    public TransactionGraph graph() {
        return graph;
    }

    @Override
    public <V> Iterator<VertexProperty<V>> properties(@Nullable String... keys) {
        List<VertexProperty<V>> selected = new ArrayList<>();
        if (keys.length == 1) {
            addProperties(selected, keys[0], readValues(keys[0]));
        } else if (keys.length == 0) {
            readAllValues().forEach((key, values) -> addProperties(selected, key, values));
        } else {
            Arrays.stream(keys).distinct().forEach(key -> addProperties(selected, key, readValues(key)));
        }
        return selected.iterator();
    }

    private <V> void addProperties(List<VertexProperty<V>> target, @Nullable String key, List<PropertyValue> values) {
        if (key == null || values.isEmpty()) {
            return;
        }
        graph.recordPropertyUse(id, key);
        VertexPropertyIds idSource = new VertexPropertyIds(id, key);
        List<Object> propertyIds =
                VertexPropertyIds.mayRepeatId(values) ? VertexPropertyIds.listIds(id, key, values) : null;
        for (int index = 0; index < values.size(); index++) {
            target.add(new StoredVertexProperty<>(
                    this,
                    key,
                    index,
                    values.get(index),
                    idSource,
                    propertyIds == null ? null : propertyIds.get(index)));
        }
    }

    private <V> VertexProperty<V> createProperty(String key, int index, List<PropertyValue> values) {
        graph.recordPropertyUse(id, key);
        PropertyValue value = values.get(index);
        // Only a derived id depends on the earlier values.
        Object propertyId = value.id() == null && index > 0 && !isCreated
                ? VertexPropertyIds.listIds(id, key, values.subList(0, index + 1))
                        .getLast()
                : null;
        return new StoredVertexProperty<>(this, key, index, value, new VertexPropertyIds(id, key), propertyId);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <V> VertexProperty<V> property(
            VertexProperty.@Nullable Cardinality cardinality, String key, @Nullable V value, Object... keyValues) {
        checkNotRemoved();
        ElementHelper.legalPropertyKeyValueArray(keyValues);
        ElementHelper.validateProperty(key, value);
        boolean single = cardinality == null || cardinality == VertexProperty.Cardinality.single;
        if (value == null) {
            if (single && !readValues(key).isEmpty()) {
                writeValues(key, List.of());
            }
            return VertexProperty.empty();
        }
        SuspectMap.checkAbsent(value);
        if (value instanceof BulkSet) {
            return property(cardinality, key, (V) TransactionLimits.convertToStoredForm(key, value), keyValues);
        }
        List<PropertyValue> values = single ? List.of() : readValues(key);
        Map<String, Object> metaProperties = KeyValues.collectProperties(keyValues);
        Map<Object, Integer> setIndexes =
                cardinality == VertexProperty.Cardinality.set ? getSetIndexes(key, values) : null;
        Integer index = setIndexes == null ? null : setIndexes.get(CanonicalValues.canonicalize(value));
        if (index != null) {
            VertexProperty<V> existing = createProperty(key, index, values);
            metaProperties.forEach(existing::property);
            return existing;
        }
        Object propertyId = ElementHelper.getIdValue(keyValues)
                .orElse(canDeriveNextId(key, values) ? null : graph.generatePropertyId(id));
        values = AppendedValues.appendValue(
                values, new PropertyValue(KeyValues.copyValue(value), propertyId, metaProperties));
        writeValues(key, values);
        graph.getBridge().flushIfLarge(value);
        graph.getBridge().flushIfLarge(metaProperties);
        if (setIndexes != null) {
            setIndexes.put(CanonicalValues.canonicalize(value), values.size() - 1);
            Objects.requireNonNull(setIndexesByKey).put(key, setIndexes);
        }
        return createProperty(key, values.size() - 1, values);
    }

    /** A derived id takes no storage. It depends on the index, so it could repeat the id of a value that has moved or is replaced. */
    private boolean canDeriveNextId(String key, List<PropertyValue> values) {
        return (values.isEmpty() || (isCreated && values.getLast().id() == null)) && !graph.isPropertyInUse(id, key);
    }

    private Map<Object, Integer> getSetIndexes(String key, List<PropertyValue> values) {
        if (setIndexesByKey == null) {
            setIndexesByKey = new HashMap<>();
        }
        return setIndexesByKey.computeIfAbsent(key, _ -> {
            Map<Object, Integer> indexes = new HashMap<>();
            for (int index = 0; index < values.size(); index++) {
                indexes.putIfAbsent(
                        CanonicalValues.canonicalize(values.get(index).value()), index);
            }
            return indexes;
        });
    }

    @Override
    public Edge addEdge(String label, @Nullable Vertex inVertex, Object... keyValues) {
        if (inVertex == null) {
            throw Graph.Exceptions.argumentCanNotBeNull("vertex");
        }
        return graph.addEdge(this, label, inVertex, keyValues);
    }

    @Override
    public Iterator<Edge> edges(Direction direction, @Nullable String... labels) {
        return graph.readAdjacent(this, AdjacencyRequest.of(direction, labels, AdjacencyQuery.Output.EDGES));
    }

    @Override
    public Iterator<Vertex> vertices(Direction direction, @Nullable String... labels) {
        return graph.readAdjacent(this, AdjacencyRequest.of(direction, labels, AdjacencyQuery.Output.NEIGHBORS));
    }

    @Override
    public void remove() {
        if (!removed) {
            removed = true;
            dropIndex = graph.getDroppedVertexCount();
            loaded = true;
            graph.dropVertex(id);
        }
    }

    @Override
    public Set<String> keys() {
        return Collections.unmodifiableSet(new LinkedHashSet<>(readAllValues().keySet()));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoredVertex vertex
                ? id.equals(vertex.id)
                : other instanceof Vertex detached && id.equals(TransactionGraph.tryConvertId(detached));
    }

    @Override
    public int hashCode() {
        return id().hashCode();
    }

    @Override
    public String toString() {
        return StringFactory.vertexString(this);
    }
}
