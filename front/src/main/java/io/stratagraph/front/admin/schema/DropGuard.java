package io.stratagraph.front.admin.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.admin.SchemaChange;
import java.util.List;
import java.util.stream.Stream;

/** Finds the parts of a schema change that need the operator's consent. Performs no I/O. */
final class DropGuard {
    private DropGuard() {}

    /**
     * Returns the entries of {@code schema} that {@code target} omits or makes non-unique, the expiry rules that it
     * shortens or moves to another property, and a change feed that it shortens. With {@code keepExisting}, an index whose type changes counts too.
     */
    static List<String> listLostEntries(Schema schema, SchemaSpec target, boolean keepExisting) {
        return Stream.of(
                        schema.indexes().stream()
                                .filter(existing -> !isReplacedAsRequested(existing, schema, target))
                                .filter(existing -> target.indexes().stream()
                                        .noneMatch(index -> preservesIndex(index, existing, keepExisting)))
                                .map(SchemaChange::describeIndex),
                        schema.edgeOrders().stream()
                                .filter(existing -> !target.edgeOrders().contains(existing))
                                .map(SchemaChange::describeEdgeOrder),
                        schema.expiryRules().stream()
                                .filter(existing ->
                                        target.expiryRules().stream().noneMatch(rule -> preservesRule(rule, existing)))
                                .map(SchemaChange::describeExpiryRule),
                        Stream.ofNullable(schema.feed())
                                .filter(existing -> target.feed() == null
                                        || target.feed().retentionSeconds() < existing.retentionSeconds())
                                .map(SchemaChange::describeFeed))
                .flatMap(entries -> entries)
                .toList();
    }

    static StratagraphException createRefusal(List<String> lostEntries, boolean keepExisting) {
        return StratagraphException.invalidRequest(
                ("Nothing was changed, because the schema would drop:\n  %s\n" + "To drop these entries, %s")
                        .formatted(
                                String.join("\n  ", lostEntries),
                                keepExisting
                                        ? "run `schema apply` with --allow-drop. To keep them, remove the entries that replace them from the file"
                                        : "repeat the command with --allow-drop. To keep them in `schema apply`, add them to the file or use --keep-existing"));
    }

    /** The change that began the replacement had the consent. */
    private static boolean isReplacedAsRequested(IndexDefinition existing, Schema schema, SchemaSpec target) {
        return schema.findIndexVersions(existing.scope()).stream()
                .anyMatch(version -> version.isBuilding() && target.indexes().contains(SchemaSpec.Index.of(version)));
    }

    private static boolean preservesIndex(SchemaSpec.Index index, IndexDefinition existing, boolean keepExisting) {
        return existing.scope().equals(index.scope())
                && (index.unique() || !existing.unique())
                && (index.types().equals(existing.types()) || !keepExisting);
    }

    private static boolean preservesRule(ExpiryRule rule, ExpiryRule existing) {
        return rule.hasSameScope(existing)
                && rule.property().equals(existing.property())
                && rule.afterSeconds() >= existing.afterSeconds();
    }
}
