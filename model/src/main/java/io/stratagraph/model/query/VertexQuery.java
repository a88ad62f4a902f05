package io.stratagraph.model.query;

import io.stratagraph.model.graph.VertexRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to test and return for each vertex of a read.
 *
 * @param labels the accepted labels; empty accepts all
 * @param filters all must hold
 * @param returnsRecord false returns only whether the vertex exists and matches
 * @param propertyKeys the keys to return; null returns all
 */
public record VertexQuery(
        List<String> labels,
        List<PropertyFilter> filters,
        boolean returnsRecord,
        @Nullable List<String> propertyKeys) {
    public static final VertexQuery EXISTENCE = new VertexQuery(List.of(), List.of(), false, List.of());
    public static final VertexQuery LABEL = new VertexQuery(List.of(), List.of(), true, List.of());
    public static final VertexQuery WHOLE = new VertexQuery(List.of(), List.of(), true, null);

    /** Tests a vertex that has at least the filtered keys. */
    public boolean matches(VertexRecord vertex) {
        if (!labels.isEmpty() && !labels.contains(vertex.label())) {
            return false;
        }
        for (PropertyFilter filter : filters) {
            if (!filter.test(vertex)) {
                return false;
            }
        }
        return true;
    }
}
