package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.query.language.VertexPropertyIds;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.util.ElementHelper;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/** One value of a vertex property. A change to it rewrites all values of its key. */
public final class StoredVertexProperty<V> implements VertexProperty<V> {
    private final StoredVertex vertex;
    private final String key;
    private final int originalIndex;
    private final PropertyValue original;
    private final VertexPropertyIds idSource;
    private @Nullable Object id;

    /** If {@code id} is null, {@code idSource} gives it at its first use. */
    StoredVertexProperty(
            StoredVertex vertex,
            String key,
            int index,
            PropertyValue value,
            VertexPropertyIds idSource,
            @Nullable Object id) {
        this.idSource = idSource;
        this.id = id;
        this.vertex = vertex;
        this.key = key;
        this.originalIndex = index;
        this.original = value;
    }

    @Override
    public Object id() {
        vertex.graph().getFormerPropertyIdCheck().checkId(idSource, getId());
        return getId();
    }

    private Object getId() {
        if (id == null) {
            id = idSource.getId(originalIndex, original);
        }
        return id;
    }

    @Override
    public String key() {
        return key;
    }

    @Override
    @SuppressWarnings("unchecked")
    public V value() {
        return (V) original.value();
    }

    @Override
    public boolean isPresent() {
        return true;
    }

    @Override
    public Vertex element() {
        return vertex;
    }

    @Override
    public <U> Iterator<Property<U>> properties(@Nullable String... keys) {
        List<PropertyValue> values = vertex.readValues(key);
        int index = findIndex(values);
        return KeyValues.selectProperties(this, (index < 0 ? original : values.get(index)).metaProperties(), keys);
    }

    @Override
    public <U> Property<U> property(String metaKey, @Nullable U metaValue) {
        List<PropertyValue> values = new ArrayList<>(vertex.readValues(key));
        int index = findIndex(values);
        if (index < 0) {
            throw new IllegalStateException("VertexProperty with id " + getId() + " was removed.");
        }
        PropertyValue current = values.get(index);
        values.set(
                index,
                new PropertyValue(
                        current.value(),
                        current.id(),
                        KeyValues.withProperty(current.metaProperties(), metaKey, metaValue)));
        vertex.writeValues(key, values);
        vertex.graph().getBridge().flushIfLarge(metaValue);
        return metaValue == null ? Property.empty() : new StoredProperty<>(this, metaKey, metaValue);
    }

    @Override
    public void remove() {
        List<PropertyValue> values = vertex.readValues(key);
        int removedIndex = findIndex(values);
        if (removedIndex < 0) {
            return;
        }
        List<Object> ids = VertexPropertyIds.listIds(vertex.getId(), key, values);
        List<PropertyValue> remaining = new ArrayList<>(values.subList(0, removedIndex));
        for (int index = removedIndex + 1; index < values.size(); index++) {
            // These values move, so their derived ids are pinned.
            PropertyValue value = values.get(index);
            remaining.add(new PropertyValue(value.value(), ids.get(index), value.metaProperties()));
        }
        vertex.writeValues(key, remaining);
    }

    /** Returns this value's position among the current {@code values} of its key, or -1 if it is gone. */
    private int findIndex(List<PropertyValue> values) {
        if (originalIndex < values.size() && values.get(originalIndex).equals(original)) {
            return originalIndex;
        }
        List<Object> ids = VertexPropertyIds.listIds(vertex.getId(), key, values);
        for (int index = 0; index < values.size(); index++) {
            PropertyValue candidate = values.get(index);
            if (candidate.value().equals(original.value()) && ids.get(index).equals(getId())) {
                return index;
            }
        }
        return -1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        // A client can supply one id at several vertices.
        return other instanceof StoredVertexProperty<?> property
                ? getId().equals(property.getId()) && vertex.equals(property.vertex)
                : ElementHelper.areEqual(this, other);
    }

    @Override
    public int hashCode() {
        return getId().hashCode();
    }

    @Override
    public String toString() {
        return StringFactory.propertyString(this);
    }
}
