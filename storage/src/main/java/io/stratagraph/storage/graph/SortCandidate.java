package io.stratagraph.storage.graph;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.value.GremlinValues;
import io.stratagraph.storage.format.EdgeFormat;
import io.stratagraph.storage.format.StoredEntry;
import org.jspecify.annotations.Nullable;

/** A stored edge half with the value by which a query sorts it. Its record is decoded only to break a tie. */
final class SortCandidate {
    final StoredEntry entry;
    final Object sortValue;
    private @Nullable EdgeRecord edge;

    SortCandidate(StoredEntry entry, Object sortValue) {
        this.entry = entry;
        this.sortValue = sortValue;
    }

    int getByteCount() {
        return entry.key().length + entry.value().length;
    }

    /** Agrees with the key order of a sorted list, in the direction in which it is read. */
    int compareTo(SortCandidate other, PropertyOrder order, EdgeFormat format) {
        int comparison = order.descending()
                ? GremlinValues.compareForOrder(other.sortValue, sortValue)
                : GremlinValues.compareForOrder(sortValue, other.sortValue);
        return comparison != 0 ? comparison : order.compareTiedEdges(getEdge(format), other.getEdge(format));
    }

    private EdgeRecord getEdge(EdgeFormat format) {
        if (edge == null) {
            edge = format.decode(entry.key(), entry.value());
        }
        return edge;
    }
}
