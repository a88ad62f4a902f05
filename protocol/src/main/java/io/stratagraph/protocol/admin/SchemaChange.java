package io.stratagraph.protocol.admin;

import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.FeedConfig;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import java.util.List;
import java.util.stream.Stream;

/** The entries that one schema change adds and drops, as text for the operator. */
public record SchemaChange(List<String> added, List<String> dropped, boolean needsAllowDrop) {
    /** An index that {@code after} keeps only until its replacement is ready counts as dropped. */
    public static SchemaChange between(Schema before, Schema after, boolean needsAllowDrop) {
        List<IndexDefinition> remaining = after.indexes().stream()
                .filter(index ->
                        index.equals(after.findIndexVersions(index.scope()).getLast()))
                .toList();
        List<String> oldEntries = describeEntries(before.indexes(), before);
        List<String> newEntries = describeEntries(remaining, after);
        return new SchemaChange(
                listDifference(newEntries, oldEntries), listDifference(oldEntries, newEntries), needsAllowDrop);
    }

    public static String describeIndex(IndexDefinition index) {
        return "%s%s index %s".formatted(index.unique() ? "unique " : "", index.formatTypes(), index.getName());
    }

    public static String describeEdgeOrder(EdgeOrder order) {
        return "edge order %s.%s".formatted(order.label(), order.property());
    }

    public static String describeExpiryRule(ExpiryRule rule) {
        return "%s expiry %s.%s after %s"
                .formatted(rule.element().getName(), rule.label(), rule.property(), rule.formatAfter());
    }

    public static String describeFeed(FeedConfig feed) {
        return "change feed with retention " + feed.formatRetention();
    }

    private static List<String> listDifference(List<String> entries, List<String> excluded) {
        return entries.stream().filter(entry -> !excluded.contains(entry)).toList();
    }

    private static List<String> describeEntries(List<IndexDefinition> indexes, Schema schema) {
        return Stream.of(
                        indexes.stream().map(SchemaChange::describeIndex),
                        schema.edgeOrders().stream().map(SchemaChange::describeEdgeOrder),
                        schema.expiryRules().stream().map(SchemaChange::describeExpiryRule),
                        Stream.ofNullable(schema.feed()).map(SchemaChange::describeFeed))
                .flatMap(entries -> entries)
                .toList();
    }
}
