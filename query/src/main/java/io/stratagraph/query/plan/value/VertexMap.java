package io.stratagraph.query.plan.value;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.model.graph.RecordSizes;
import io.stratagraph.model.graph.VertexRecord;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code elementMap()} or {@code valueMap()} for a vertex with {@link EncodedProperties}. A response can be encoded from those,
 * and the entries are created only if something else uses them. Immutable and thread-safe.
 */
public final class VertexMap extends AbstractMap<Object, Object> {
    private final PropertyView view;
    private final ElementId id;
    private final String label;
    private final EncodedProperties properties;
    private volatile @Nullable Map<Object, Object> entries;

    VertexMap(PropertyView view, ElementId id, String label, EncodedProperties properties) {
        this.view = view;
        this.id = id;
        this.label = label;
        this.properties = properties;
    }

    /** Returns whether the entries for {@code T.id} and {@code T.label} precede the properties. */
    public boolean hasTokens() {
        return view != PropertyView.VALUE_MAP;
    }

    /** Returns whether the value of each property is in a list of its own. */
    public boolean hasValueLists() {
        return view != PropertyView.ELEMENT_MAP;
    }

    public ElementId getId() {
        return id;
    }

    public String getLabel() {
        return label;
    }

    public EncodedProperties getProperties() {
        return properties;
    }

    /** Returns about the heap size of the map with its entries. */
    long estimateBytes() {
        return (long) RecordSizes.ENTRY_BYTES * (2 + size()) + id.getByteCount() + properties.estimateBytes();
    }

    @Override
    public int size() {
        return properties.size() + (hasTokens() ? 2 : 0);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return getEntries().containsKey(key);
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
        return getEntries().get(key);
    }

    @Override
    public void forEach(BiConsumer<? super Object, ? super Object> action) {
        getEntries().forEach(action);
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
        return getEntries().entrySet();
    }

    private Map<Object, Object> getEntries() {
        Map<Object, Object> map = entries;
        if (map == null) {
            map = view.createMap(new VertexRecord(id, label, properties), List.of());
            entries = map;
        }
        return map;
    }
}
