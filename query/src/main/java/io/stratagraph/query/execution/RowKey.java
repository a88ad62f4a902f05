package io.stratagraph.query.execution;

import io.stratagraph.model.ElementId;
import io.stratagraph.query.execution.batch.PathNode;
import io.stratagraph.query.execution.batch.TraverserBatch;
import io.stratagraph.query.plan.HistoryUse;
import io.stratagraph.query.plan.value.ElementValue;
import java.util.List;
import java.util.Objects;
import org.apache.tinkerpop.gremlin.process.traversal.Pop;
import org.jspecify.annotations.Nullable;

/** The invocation and the vertex of a row, and the part of its history that a {@link HistoryUse} names. */
final class RowKey {
    /** The approximate heap size of a key and its entry in a map. */
    static final int BYTE_COUNT = 192;

    private final int invocation;
    private final ElementId vertex;
    private final @Nullable Object[] history;
    private final int hash;

    private RowKey(int invocation, ElementId vertex, @Nullable Object[] history) {
        this.invocation = invocation;
        this.vertex = vertex;
        this.history = history;
        int combined = 31 * invocation + vertex.hashCode();
        for (Object value : history) {
            combined = 31 * combined
                    + (hasExactEquality(value) ? Objects.hashCode(value) : System.identityHashCode(value));
        }
        this.hash = combined;
    }

    /** Returns the key of row {@code index}, or null if that is not at a vertex. */
    static @Nullable RowKey findKey(TraverserBatch rows, int index, HistoryUse use) {
        ElementId vertex = rows.findVertexId(index);
        if (vertex == null) {
            return null;
        }
        PathNode path = Objects.requireNonNullElse(rows.getPath(index), PathNode.EMPTY_LABELED);
        List<String> selected = use.selectedLabels();
        @Nullable
        Object[] history = new Object[selected.size() + use.countedLabels().size()];
        for (int position = 0; position < history.length; position++) {
            history[position] = position < selected.size()
                    ? path.selectValue(selected.get(position), Pop.last)
                    : (Object) path.countValues(use.countedLabels().get(position - selected.size()));
        }
        return new RowKey(rows.getInvocation(index), vertex, history);
    }

    /** Equal collections can differ in their order, and comparing them could cost more than it saves. */
    private static boolean hasExactEquality(@Nullable Object value) {
        return value instanceof Number || value instanceof ElementValue || value instanceof String;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // See hasExactEquality.
    public boolean equals(@Nullable Object other) {
        if (!(other instanceof RowKey key) || invocation != key.invocation || !vertex.equals(key.vertex)) {
            return false;
        }
        for (int position = 0; position < history.length; position++) {
            Object value = history[position];
            if (hasExactEquality(value)
                    ? !Objects.equals(value, key.history[position])
                    : value != key.history[position]) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
