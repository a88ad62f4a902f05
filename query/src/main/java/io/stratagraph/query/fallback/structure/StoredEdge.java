package io.stratagraph.query.fallback.structure;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeKey;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.query.language.TieBreaker;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.structure.Edge;
import org.apache.tinkerpop.gremlin.structure.Graph;
import org.apache.tinkerpop.gremlin.structure.Property;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.apache.tinkerpop.gremlin.structure.util.StringFactory;
import org.jspecify.annotations.Nullable;

/** An edge of a transaction, with all of its properties. */
public final class StoredEdge implements Edge, TieBreaker.SortableEdge {
    private final TransactionGraph graph;
    private EdgeRecord record;
    private @Nullable Object clientId;
    private @Nullable StoredVertex outVertex;
    private @Nullable StoredVertex inVertex;
    private boolean removed;
    private boolean readRegistered;

    StoredEdge(TransactionGraph graph, EdgeRecord record) {
        this.graph = graph;
        this.record = record;
    }

    /** Records that a read condition on an adjacency range covers this edge, or that it needs none. */
    void markReadRegistered() {
        readRegistered = true;
    }

    void registerRead() {
        if (!readRegistered && !graph.getBridge().isReadOnly()) {
            readRegistered = true;
            EdgeKey key = record.key();
            graph.getBridge()
                    .registerRead(
                            new ReadCondition.Adjacency(key.outVertex(), Direction.OUT, key.label(), key.inVertex()));
        }
    }

    /** Keeps the endpoint objects, and with them their prefetch groups, even if the cache forgets them. */
    void setEndpoints(Direction end, StoredVertex atEnd, StoredVertex opposite) {
        outVertex = end == Direction.OUT ? atEnd : opposite;
        inVertex = end == Direction.OUT ? opposite : atEnd;
    }

    boolean isRemoved() {
        return removed || outVertex().isRemoved() || inVertex().isRemoved();
    }

    @Override
    public EdgeRecord getRecord() {
        return record;
    }

    @Override
    public StoredVertex outVertex() {
        if (outVertex == null) {
            outVertex = graph.getElements().getVertex(record.key().outVertex());
        }
        return outVertex;
    }

    @Override
    public StoredVertex inVertex() {
        if (inVertex == null) {
            inVertex = graph.getElements().getVertex(record.key().inVertex());
        }
        return inVertex;
    }

    @Override
    public Iterator<Vertex> vertices(org.apache.tinkerpop.gremlin.structure.Direction direction) {
        List<Vertex> endpoints = switch (direction) {
            case OUT -> List.of(outVertex());
            case IN -> List.of(inVertex());
            case BOTH -> List.of(outVertex(), inVertex());
        };
        return endpoints.iterator();
    }

    @Override
    public Object id() {
        if (clientId == null) {
            clientId = record.key().toClientId();
        }
        return clientId;
    }

    @Override
    public String label() {
        return record.key().label();
    }

    @Override
    public Graph graph() {
        return graph;
    }

    @Override
    public <V> Iterator<Property<V>> properties(@Nullable String... keys) {
        return KeyValues.selectProperties(this, isRemoved() ? Map.of() : record.properties(), keys);
    }

    @Override
    public <V> Property<V> property(String key, @Nullable V value) {
        if (isRemoved()) {
            throw new IllegalStateException("Edge with id " + id() + " was removed.");
        }
        EdgeRecord previous = record;
        Map<String, Object> properties = KeyValues.withProperty(previous.properties(), key, value);
        record = new EdgeRecord(previous.key(), properties);
        graph.changeEdge(previous.key(), transaction -> transaction.updateEdge(previous, properties));
        graph.getBridge().flushIfLarge(value);
        return value == null ? Property.empty() : new StoredProperty<>(this, key, value);
    }

    @Override
    public void remove() {
        if (!isRemoved()) {
            removed = true;
            EdgeRecord previous = record;
            graph.changeEdge(previous.key(), transaction -> transaction.removeEdge(previous));
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoredEdge edge
                ? record.key().equals(edge.record.key())
                : other instanceof Edge detached && id().equals(detached.id());
    }

    @Override
    public int hashCode() {
        return id().hashCode();
    }

    @Override
    public String toString() {
        return StringFactory.edgeString(this);
    }
}
