package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueReader;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The vertices of one partition between their {@link Mutation.MarkVertex} and their drop. There are few, so all are in memory. */
public final class MarkedVertices {
    private final EventLoop loop;
    private final VersionedStore store;
    private final StoredMetadata metadata;

    /** The loop's time at which this replica last applied or loaded each mark. */
    private final SequencedMap<ElementId, Long> renewalNanos = new LinkedHashMap<>();

    MarkedVertices(EventLoop loop, VersionedStore store, StoredMetadata metadata, KeyValueReader disk) {
        this.loop = loop;
        this.store = store;
        this.metadata = metadata;
        metadata.readMarkedVertices(disk).forEach(vertex -> renewalNanos.put(vertex, loop.getNanos()));
    }

    public boolean isMarked(ElementId vertex) {
        return !renewalNanos.isEmpty() && renewalNanos.containsKey(vertex);
    }

    /** Returns a vertex whose mark was not renewed for {@code idleNanos}, or null. Successive calls return such vertices in turn. */
    public @Nullable ElementId findAbandonedVertex(long idleNanos) {
        ElementId vertex = renewalNanos.entrySet().stream()
                .filter(mark -> loop.getNanos() - mark.getValue() >= idleNanos)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
        if (vertex != null) {
            renewalNanos.putLast(vertex, renewalNanos.get(vertex));
        }
        return vertex;
    }

    void applyMark(Mutation.MarkVertex mark) {
        if (mark.isRenewal()) {
            renewalNanos.replace(mark.vertex(), loop.getNanos());
        } else {
            renewalNanos.put(mark.vertex(), loop.getNanos());
            store.writeUnversioned(metadata.getMarkKey(mark.vertex()), Slice.EMPTY.array());
        }
    }

    void removeMark(ElementId vertex) {
        if (renewalNanos.remove(vertex) != null) {
            store.writeUnversioned(metadata.getMarkKey(vertex), null);
        }
    }
}
