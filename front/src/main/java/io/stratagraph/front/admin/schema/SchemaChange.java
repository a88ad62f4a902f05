package io.stratagraph.front.admin.schema;

import io.stratagraph.model.schema.Schema;
import java.util.List;
import java.util.stream.Stream;

/** The entries that one schema change added and dropped, as text for the operator. */
public record SchemaChange(List<String> added, List<String> dropped) {

    static SchemaChange between(Schema before, Schema after) {
        return new SchemaChange(listDifference(after, before), listDifference(before, after));
    }

    private static List<String> listDifference(Schema schema, Schema excluded) {
        List<String> excludedEntries = describeEntries(excluded).toList();
        return describeEntries(schema)
                .filter(entry -> !excludedEntries.contains(entry))
                .toList();
    }

    private static Stream<String> describeEntries(Schema schema) {
        return Stream.concat(
                schema.indexes().stream()
                        .map(index -> "%s%s index %s"
                                .formatted(
                                        index.unique() ? "unique " : "",
                                        index.type().getName(),
                                        index.getName())),
                schema.edgeOrders().stream()
                        .map(order -> "edge order %s.%s".formatted(order.label(), order.property())));
    }
}
