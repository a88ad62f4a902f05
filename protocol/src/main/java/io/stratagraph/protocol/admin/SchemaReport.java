package io.stratagraph.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The schema as an operator sees it, with the names of a schema file, and notices about its indexes. */
public record SchemaReport(
        long version,
        List<Index> indexes,
        List<EdgeOrder> edgeOrder,
        List<Expiry> expiry,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ChangeFeed changeFeed,
        List<String> notices) {
    /** The settings of a change feed that is on. */
    public record ChangeFeed(String retention) {}

    /** An expiry rule. */
    public record Expiry(String element, String label, String property, String after) {
        public static Expiry of(ExpiryRule rule) {
            return new Expiry(rule.element().getName(), rule.label(), rule.property(), rule.formatAfter());
        }
    }

    /** An index. {@code label} is empty if it covers all vertices; {@code state} is {@code ready}, {@code building} or {@code dropping}. */
    public record Index(String label, String property, String type, boolean unique, String state) {
        public static final String READY = "ready";
        public static final String BUILDING = "building";
        public static final String DROPPING = "dropping";

        static Index of(IndexDefinition index) {
            return new Index(
                    index.label(),
                    index.property(),
                    index.type().getName(),
                    index.unique(),
                    index.isBuilding() ? BUILDING : index.isDropping() ? DROPPING : READY);
        }
    }

    public static SchemaReport of(Schema schema, List<String> notices) {
        return new SchemaReport(
                schema.version(),
                schema.withoutRebuilds().indexes().stream().map(Index::of).toList(),
                schema.edgeOrders(),
                schema.expiryRules().stream().map(Expiry::of).toList(),
                schema.feed() == null ? null : new ChangeFeed(schema.feed().formatRetention()),
                notices);
    }
}
