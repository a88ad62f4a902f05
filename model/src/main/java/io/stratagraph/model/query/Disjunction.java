package io.stratagraph.model.query;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An {@code or()} after a read: each element that passes it meets one of the {@code alternatives}. The converse need not hold. */
public record Disjunction(List<Alternative> alternatives) {
    /** Accepts the elements with one of the {@code labels}, or any if there are none, that meet all its other conditions. */
    public record Alternative(List<String> labels, List<PropertyFilter> filters, List<Disjunction> disjunctions) {
        /** Returns {@code query} with these labels and filters too, or null if no label is left. */
        public @Nullable VertexQuery narrowQuery(VertexQuery query) {
            List<String> commonLabels = labels.stream()
                    .filter(label -> query.labels().isEmpty() || query.labels().contains(label))
                    .toList();
            if (commonLabels.isEmpty() && !labels.isEmpty()) {
                return null;
            }
            return new VertexQuery(
                    labels.isEmpty() ? query.labels() : commonLabels,
                    Stream.concat(query.filters().stream(), filters.stream()).toList(),
                    query.returnsRecord(),
                    query.propertyKeys());
        }
    }

    /** Returns {@code query} with the keys that tell which of its narrowed queries a result matches. */
    public VertexQuery addTestedKeys(VertexQuery query) {
        List<String> keys = query.propertyKeys();
        return new VertexQuery(
                query.labels(),
                query.filters(),
                true,
                keys == null
                        ? null
                        : Stream.of(
                                        keys.stream(),
                                        query.filters().stream().map(PropertyFilter::key),
                                        streamTestedKeys())
                                .flatMap(part -> part)
                                .distinct()
                                .toList());
    }

    private Stream<String> streamTestedKeys() {
        return alternatives.stream()
                .flatMap(alternative -> Stream.concat(
                        alternative.filters.stream().map(PropertyFilter::key),
                        alternative.disjunctions.stream().flatMap(Disjunction::streamTestedKeys)));
    }
}
