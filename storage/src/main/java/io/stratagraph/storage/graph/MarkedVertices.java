package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.cache.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The vertices of one partition between their {@link Mutation.MarkVertex} and their drop. There are few, so all are in memory. */
public final class MarkedVertices {
    private record RemovedMark(ElementId vertex, long markTimestamp, long dropTimestamp) {}

    private final EventLoop loop;
    private final VersionedStore store;
    private final StoredMetadata metadata;

    /** The loop's time at which this replica last applied or loaded each mark. */
    private final SequencedMap<ElementId, Long> renewalNanos = new LinkedHashMap<>();

    /** Lacks the marks that were loaded, which are older than every readable snapshot. */
    private final Map<ElementId, Long> markTimestamps = new HashMap<>();

    /** The marks that a snapshot within the history can still have. */
    private final List<RemovedMark> removedMarks = new ArrayList<>();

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

    /** Returns the vertices that had a mark at {@code timestamp}. */
    List<ElementId> listVerticesAt(long timestamp) {
        return Stream.concat(
                        renewalNanos.keySet().stream()
                                .filter(vertex -> markTimestamps.getOrDefault(vertex, 0L) <= timestamp),
                        removedMarks.stream()
                                .filter(mark -> mark.markTimestamp() <= timestamp && timestamp < mark.dropTimestamp())
                                .map(RemovedMark::vertex))
                .toList();
    }

    void collectHistory(long floorTimestamp) {
        removedMarks.removeIf(mark -> mark.dropTimestamp() <= floorTimestamp);
    }

    void applyMark(Mutation.MarkVertex mark, long timestamp) {
        if (mark.isRenewal()) {
            renewalNanos.replace(mark.vertex(), loop.getNanos());
        } else {
            boolean isMarked = renewalNanos.put(mark.vertex(), loop.getNanos()) != null;
            markTimestamps.putIfAbsent(mark.vertex(), isMarked ? 0 : timestamp);
            store.writeUnversioned(metadata.getMarkKey(mark.vertex()), Slice.EMPTY.array());
        }
    }

    void removeMark(ElementId vertex, long timestamp) {
        if (renewalNanos.remove(vertex) != null) {
            removedMarks.add(
                    new RemovedMark(vertex, Objects.requireNonNullElse(markTimestamps.remove(vertex), 0L), timestamp));
            store.writeUnversioned(metadata.getMarkKey(vertex), null);
        }
    }
}
