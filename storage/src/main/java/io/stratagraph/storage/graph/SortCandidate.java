package io.stratagraph.storage.graph;

import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.query.PropertyOrder;
import io.stratagraph.model.value.GremlinValues;
import java.math.BigDecimal;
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
                ? compareValues(other.sortValue, sortValue)
                : compareValues(sortValue, other.sortValue);
        return comparison != 0 ? comparison : order.compareTiedEdges(getEdge(format), other.getEdge(format));
    }

    private EdgeRecord getEdge(EdgeFormat format) {
        if (edge == null) {
            edge = format.decode(entry.key(), entry.value());
        }
        return edge;
    }

    /**
     * Refines Gremlin's order to a transitive one, which paging needs. Gremlin rounds one of two numbers of different
     * types, so two different integers can both equal one float.
     */
    private static int compareValues(Object left, Object right) {
        if (left.getClass() == right.getClass() || !(left instanceof Number first && right instanceof Number second)) {
            return GremlinValues.compareForOrder(left, right);
        }
        int comparison = GremlinValues.compareForOrder(first.doubleValue(), second.doubleValue());
        return comparison != 0 || !Double.isFinite(first.doubleValue())
                ? comparison
                : toDecimal(first).compareTo(toDecimal(second));
    }

    private static BigDecimal toDecimal(Number number) {
        return number instanceof Float ? BigDecimal.valueOf(number.doubleValue()) : new BigDecimal(number.toString());
    }
}
