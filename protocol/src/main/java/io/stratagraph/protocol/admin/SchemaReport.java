package io.stratagraph.protocol.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import java.util.List;
import java.util.Objects;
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

    /**
     * An index. {@code element} is null for vertices, and {@code label} empty for all labels. A composite index has {@code properties} and {@code
     * types}, and any other {@code property} and {@code type}. {@code state} is {@code ready}, {@code building} or {@code dropping}.
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Index(
            @Nullable String element,
            String label,
            @Nullable String property,
            @Nullable String type,
            @Nullable List<String> properties,
            @Nullable List<String> types,
            boolean unique,
            String state) {
        public static final String READY = "ready";
        public static final String BUILDING = "building";
        public static final String DROPPING = "dropping";

        public static Index of(SchemaSpec.Index index, String state) {
            IndexJson json = IndexJson.of(index);
            return new Index(
                    json.element == null ? null : json.element.getName(),
                    index.scope().label(),
                    json.property,
                    json.type == null ? null : json.type.getName(),
                    json.properties,
                    json.types == null
                            ? null
                            : json.types.stream().map(IndexType::getName).toList(),
                    json.unique,
                    state);
        }

        static Index of(IndexDefinition index) {
            return of(
                    SchemaSpec.Index.of(index), index.isBuilding() ? BUILDING : index.isDropping() ? DROPPING : READY);
        }

        public boolean hasSameScope(Index other) {
            return Objects.equals(element, other.element)
                    && label.equals(other.label)
                    && Objects.equals(property, other.property)
                    && Objects.equals(properties, other.properties);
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
