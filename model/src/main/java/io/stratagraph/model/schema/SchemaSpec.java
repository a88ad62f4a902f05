package io.stratagraph.model.schema;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The schema that an operator asks for: the content of a schema file.
 *
 * @param feedRetentionSeconds 0 if the change feed is off
 */
public record SchemaSpec(
        List<Index> indexes, List<EdgeOrder> edgeOrders, List<ExpiryRule> expiryRules, long feedRetentionSeconds) {
    public static final int MAX_INDEX_COUNT = 256;
    public static final int MAX_COMPONENT_COUNT = 8;
    public static final int MAX_EXPIRY_RULE_COUNT = 256;

    private static final Codec<Entries> ENTRIES_CODEC = Codecs.forType(Entries.class);

    /** Release 0.3.0 encoded only the entries, so a specification without a feed must end its message. */
    public static final Codec<SchemaSpec> CODEC = Codec.of(
            (writer, spec) -> {
                ENTRIES_CODEC.encode(writer, new Entries(spec.indexes, spec.edgeOrders, spec.expiryRules));
                if (spec.feedRetentionSeconds != 0) {
                    writer.writeVarLong(spec.feedRetentionSeconds);
                }
            },
            reader -> {
                Entries entries = ENTRIES_CODEC.decode(reader);
                return new SchemaSpec(
                        entries.indexes,
                        entries.edgeOrders,
                        entries.expiryRules,
                        reader.hasRemaining() ? reader.readVarLong() : 0);
            });

    private record Entries(List<Index> indexes, List<EdgeOrder> edgeOrders, List<ExpiryRule> expiryRules) {}

    /** An index without the id and state that the cluster gives it. */
    public record Index(IndexScope scope, List<IndexType> types, boolean unique) {
        public static final Codec<Index> CODEC = Codec.of(IndexCodecs::writeEntry, IndexCodecs::readEntry);

        /** Creates an index on one property of vertices. */
        public Index(String label, String property, IndexType type, boolean unique) {
            this(IndexScope.ofVertexProperty(label, property), List.of(type), unique);
        }

        public static Index of(IndexDefinition definition) {
            return new Index(definition.scope(), definition.types(), definition.unique());
        }

        IndexDefinition createBuildingIndex(int id) {
            return new IndexDefinition(id, scope, types, unique, KeyFormat.CANONICAL, IndexDefinition.BUILDING);
        }

        private void checkDefinition() {
            List<String> properties = scope.properties();
            properties.forEach(property -> checkNames(scope.label(), property));
            String problem = null;
            if (properties.isEmpty() || properties.size() > MAX_COMPONENT_COUNT) {
                problem = "has propertyCount=%d; expected 1 to %d".formatted(properties.size(), MAX_COMPONENT_COUNT);
            } else if (types.size() != properties.size()) {
                problem = "has propertyCount=%d and typeCount=%d; expected one type per property"
                        .formatted(properties.size(), types.size());
            } else if (new HashSet<>(properties).size() < properties.size()) {
                problem = "names a property twice";
            } else if (!scope.isVertexProperty() && types.contains(IndexType.TEXT)) {
                problem = "has type=text, which only an index on one property of vertices can have; use string";
            } else if (unique && scope.element() == ElementType.EDGE) {
                problem = "is unique, which an index on edges cannot be; to make edges unique, supply their ids";
            }
            if (problem != null) {
                throw StratagraphException.invalidRequest("index=%s %s".formatted(scope.getName(), problem));
            }
        }
    }

    /** Creates a specification without expiry rules. */
    public SchemaSpec(List<Index> indexes, List<EdgeOrder> edgeOrders) {
        this(indexes, edgeOrders, List.of());
    }

    /** Creates a specification without a change feed. */
    public SchemaSpec(List<Index> indexes, List<EdgeOrder> edgeOrders, List<ExpiryRule> expiryRules) {
        this(indexes, edgeOrders, expiryRules, 0);
    }

    public SchemaSpec {
        // The manifest of a backup by release 0.1.0 lacks this field.
        expiryRules = Objects.requireNonNullElse(expiryRules, List.of());
        checkExpiryRules(expiryRules);
        indexes.forEach(Index::checkDefinition);
        edgeOrders.forEach(order -> checkNames(order.label(), order.property()));
        expiryRules.forEach(rule -> checkNames(rule.label(), rule.property()));
        if (indexes.size() > MAX_INDEX_COUNT) {
            throw StratagraphException.invalidRequest(
                    "indexCount=%d exceeds maxIndexCount=%d".formatted(indexes.size(), MAX_INDEX_COUNT));
        }
        Set<IndexScope> scopes = new HashSet<>();
        for (Index index : indexes) {
            if (!scopes.add(index.scope())) {
                throw StratagraphException.invalidRequest("label=%s, property=%s has two indexes; it can have one"
                        .formatted(
                                index.scope().label(),
                                IndexScope.formatComponents(index.scope().properties())));
            }
        }
        Set<String> orderedLabels = new HashSet<>();
        for (EdgeOrder order : edgeOrders) {
            if (!orderedLabels.add(order.label())) {
                throw StratagraphException.invalidRequest(
                        "label=%s has two edge orders; it can have one".formatted(order.label()));
            }
        }
    }

    public SchemaSpec withFeed(@Nullable FeedConfig newFeed) {
        return new SchemaSpec(indexes, edgeOrders, expiryRules, newFeed == null ? 0 : newFeed.retentionSeconds());
    }

    /** Like {@link Schema#feed}. */
    public @Nullable FeedConfig feed() {
        return feedRetentionSeconds == 0 ? null : new FeedConfig(feedRetentionSeconds);
    }

    /** Returns this specification plus the entries of {@code schema} that it does not replace. */
    public SchemaSpec addExisting(Schema schema) {
        List<Index> allIndexes = new ArrayList<>(indexes);
        // A replacement follows the index that it replaces, and takes precedence.
        for (IndexDefinition existing : schema.indexes().reversed()) {
            if (allIndexes.stream().noneMatch(index -> existing.scope().equals(index.scope()))) {
                allIndexes.add(Index.of(existing));
            }
        }
        List<EdgeOrder> allOrders = new ArrayList<>(edgeOrders);
        for (EdgeOrder existing : schema.edgeOrders()) {
            if (edgeOrders.stream().noneMatch(order -> order.label().equals(existing.label()))) {
                allOrders.add(existing);
            }
        }
        List<ExpiryRule> allRules = new ArrayList<>(expiryRules);
        schema.expiryRules().stream()
                .filter(existing -> expiryRules.stream().noneMatch(existing::hasSameScope))
                .forEach(allRules::add);
        return new SchemaSpec(allIndexes, allOrders, allRules)
                .withFeed(feedRetentionSeconds == 0 ? schema.feed() : feed());
    }

    /**
     * Returns the successor of {@code schema} that has these entries, or {@code schema} itself if it has them already.
     * A new or changed index is building under a new id, and a ready index stays until its replacement is ready.
     */
    public Schema applyTo(Schema schema) {
        List<IndexDefinition> definitions = new ArrayList<>(schema.indexes());
        definitions.removeIf(existing -> !indexes.contains(Index.of(existing)) && !isBeingReplaced(existing));
        int nextIndexId = schema.nextIndexId();
        for (Index index : indexes) {
            if (definitions.stream().map(Index::of).noneMatch(index::equals)) {
                definitions.add(index.createBuildingIndex(nextIndexId++));
            }
        }
        boolean unchanged = definitions.equals(schema.indexes())
                && new HashSet<>(edgeOrders).equals(new HashSet<>(schema.edgeOrders()))
                && new HashSet<>(expiryRules).equals(new HashSet<>(schema.expiryRules()))
                && Objects.equals(feed(), schema.feed());
        return unchanged
                ? schema
                : new Schema(schema.version() + 1, nextIndexId, definitions, edgeOrders, expiryRules, feed());
    }

    private boolean isBeingReplaced(IndexDefinition existing) {
        return !existing.isBuilding()
                && indexes.stream().anyMatch(index -> existing.scope().equals(index.scope()));
    }

    private static void checkNames(String label, String property) {
        UnicodeText.requireWellFormed(label);
        UnicodeText.requireWellFormed(property);
    }

    private static void checkExpiryRules(List<ExpiryRule> rules) {
        if (rules.size() > MAX_EXPIRY_RULE_COUNT) {
            throw StratagraphException.invalidRequest(
                    "expiryRuleCount=%d exceeds maxExpiryRuleCount=%d".formatted(rules.size(), MAX_EXPIRY_RULE_COUNT));
        }
        for (ExpiryRule rule : rules) {
            if (rules.stream().filter(rule::hasSameScope).count() > 1) {
                throw StratagraphException.invalidRequest("element=%s, label=%s has two expiry rules; it can have one"
                        .formatted(rule.element().getName(), rule.label()));
            }
        }
    }
}
