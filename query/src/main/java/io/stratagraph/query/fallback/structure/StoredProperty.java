package io.stratagraph.query.fallback.structure;

import org.apache.tinkerpop.gremlin.structure.Element;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.util.ElementHelper;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/** A property of an edge or of a vertex property, as it was when it was read. */
record StoredProperty<V>(Element element, String key, V value) implements Property<V> {
    @Override
    public boolean isPresent() {
        return true;
    }

    @Override
    public void remove() {
        if (element.property(key).isPresent()) {
            element.property(key, null);
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return ElementHelper.areEqual(this, other);
    }

    @Override
    public int hashCode() {
        return ElementHelper.hashCode(this);
    }

    @Override
    public String toString() {
        return StringFactory.propertyString(this);
    }
}
