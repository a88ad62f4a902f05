package io.stratagraph.storage.partition.lock;

import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import java.util.ArrayList;
import java.util.List;

/**
 * The reads or the writes of one part of a vertex or claim. Accesses can conflict only if their scopes are opposite.
 *
 * @param name a property key, an edge label or {@link #ANY_NAME}. Every write is also in the scope of {@link #ANY_NAME}
 */
record LockScope(boolean isWrite, int kind, String name) {
    /** Whether the vertex exists, or the whole claim. */
    static final int EXISTENCE = 1;

    static final int PROPERTIES = 2;
    private static final int OUT_EDGES = 4;
    private static final int IN_EDGES = 8;

    /** No key or label is empty. */
    static final String ANY_NAME = "";

    static final LockScope EXISTENCE_WRITES = new LockScope(true, EXISTENCE, ANY_NAME);
    static final LockScope PROPERTY_WRITES = new LockScope(true, PROPERTIES, ANY_NAME);

    static int getEdgeKind(Direction direction) {
        return direction == Direction.OUT ? OUT_EDGES : IN_EDGES;
    }

    /** Returns the scopes of the writes that can change the result of {@code query}. */
    static List<LockScope> listWriteScopes(VertexQuery query) {
        List<String> keys = query.returnsRecord() ? query.propertyKeys() : List.of();
        if (keys == null) {
            return List.of(EXISTENCE_WRITES, PROPERTY_WRITES);
        }
        List<LockScope> scopes = new ArrayList<>();
        scopes.add(EXISTENCE_WRITES);
        keys.forEach(key -> scopes.add(new LockScope(true, PROPERTIES, key)));
        query.filters().forEach(filter -> scopes.add(new LockScope(true, PROPERTIES, filter.key())));
        return scopes;
    }

    static List<LockScope> listWriteScopes(AdjacencyQuery query) {
        int kind = getEdgeKind(query.direction());
        if (query.labels().isEmpty()) {
            return List.of(new LockScope(true, kind, ANY_NAME));
        }
        List<LockScope> scopes = new ArrayList<>(query.labels().size());
        query.labels().forEach(label -> scopes.add(new LockScope(true, kind, label)));
        return scopes;
    }

    LockScope getOpposite() {
        return new LockScope(!isWrite, kind, name);
    }
}
