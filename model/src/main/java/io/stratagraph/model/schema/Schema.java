package io.stratagraph.model.schema;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes, edge orders, expiry rules and change feed of a cluster.
 *
 * @param version grows by one with each change
 * @param nextIndexId above the id of every index that ever existed
 * @param feed null while the change feed is off
 */
public record Schema(
        long version,
        int nextIndexId,
        List<IndexDefinition> indexes,
        List<EdgeOrder> edgeOrders,
        List<ExpiryRule> expiryRules,
        @Nullable FeedConfig feed) {
    public static final Schema EMPTY = new Schema(0, 0, List.of(), List.of());

    /** Release 0.1.0 stored a schema within other records, so flags in its own layout say that expiry rules and a feed follow. */
    public static final Codec<Schema> CODEC = Codec.of(Schema::writeSchema, Schema::readSchema);

    private static final int HAS_EXPIRY_RULES = 1 << 30;
    private static final int HAS_FEED = 1 << 29;
    private static final Codec<Format1> FORMAT_1_CODEC = Codecs.forType(Format1.class);
    private static final Codec<List<ExpiryRule>> RULES_CODEC = Codecs.forList(Codecs.forType(ExpiryRule.class));

    /** The layout of release 0.1.0, which must not change. */
    private record Format1(
            long version, int nextIndexIdAndFlag, List<IndexDefinition> indexes, List<EdgeOrder> edgeOrders) {}

    /** Creates a schema without expiry rules. */
    public Schema(long version, int nextIndexId, List<IndexDefinition> indexes, List<EdgeOrder> edgeOrders) {
        this(version, nextIndexId, indexes, edgeOrders, List.of());
    }

    /** Creates a schema without a change feed. */
    public Schema(
            long version,
            int nextIndexId,
            List<IndexDefinition> indexes,
            List<EdgeOrder> edgeOrders,
            List<ExpiryRule> expiryRules) {
        this(version, nextIndexId, indexes, edgeOrders, expiryRules, null);
    }

    public List<ExpiryRule> findExpiryRules(ElementType element) {
        return expiryRules.stream().filter(rule -> rule.element() == element).toList();
    }

    /** Returns the index with {@code scope} that reads use, once it is ready. */
    public @Nullable IndexDefinition findIndex(IndexScope scope) {
        for (IndexDefinition index : indexes) {
            if (index.scope().equals(scope)) {
                return index;
            }
        }
        return null;
    }

    /** Returns the indexes with {@code scope}: a ready one, its building replacement, and dropping ones. */
    public List<IndexDefinition> findIndexVersions(IndexScope scope) {
        return indexes.stream().filter(index -> index.scope().equals(scope)).toList();
    }

    /** Returns the indexes that a write of {@code property} to a vertex with {@code label} must maintain, in any state, with those on any label. */
    public List<IndexDefinition> findIndexes(String label, String property) {
        List<IndexDefinition> found = List.of();
        for (IndexDefinition index : indexes) {
            if (index.dependsOnVertexKey(property) && index.acceptsLabel(label)) {
                found = found.isEmpty()
                        ? List.of(index)
                        : Stream.concat(found.stream(), Stream.of(index)).toList();
            }
        }
        return found;
    }

    /** Returns the indexes on {@code element}, in any state. */
    public List<IndexDefinition> listIndexes(ElementType element) {
        return indexes.stream()
                .filter(index -> index.scope().element() == element)
                .toList();
    }

    /** Returns the dropping indexes that keep values unique until a building index does, the latest drop first. */
    public List<IndexDefinition> listNeededDroppingIndexes() {
        List<IndexDefinition> building = withoutRebuilds().indexes.stream()
                .filter(IndexDefinition::isBuilding)
                .toList();
        return indexes.stream()
                .filter(index -> index.isDropping() && building.stream().anyMatch(index::overlapsUniqueIndex))
                .toList();
    }

    /** Returns this version without its dropping indexes. */
    public Schema withoutDroppingIndexes() {
        return new Schema(
                version,
                nextIndexId,
                indexes.stream().filter(index -> !index.isDropping()).toList(),
                edgeOrders,
                expiryRules,
                feed);
    }

    /**
     * Returns this version plus, as dropping, the unique indexes of {@code previous} that it lacks and that a transaction
     * may have read. Such a transaction locks only the claim, so writes must maintain claims until it is resolved.
     */
    public Schema withDroppingIndexesOf(Schema previous) {
        List<IndexDefinition> allIndexes = new ArrayList<>(indexes);
        for (IndexDefinition index : previous.indexes) {
            if (index.unique() && !index.isBuilding() && indexes.stream().noneMatch(kept -> kept.id() == index.id())) {
                allIndexes.add(index.withReadyTimestamp(IndexDefinition.DROPPING));
            }
        }
        return new Schema(version, nextIndexId, allIndexes, edgeOrders, expiryRules, feed);
    }

    /**
     * Returns the successor that moves every index to the current key format, or this schema if there is nothing to start.
     * A ready index whose keys differ in that format keeps serving, and is followed by its rebuild. The schema must have no
     * dropping index.
     */
    public Schema upgradeKeyFormats() {
        List<IndexDefinition> upgraded = new ArrayList<>();
        int newId = nextIndexId;
        for (IndexDefinition index : indexes) {
            if (index.keyFormat() == KeyFormat.CANONICAL) {
                upgraded.add(index);
            } else if (index.isBuilding()) {
                upgraded.add(SchemaSpec.Index.of(index).createBuildingIndex(newId++));
            } else if (index.needsRebuild()) {
                upgraded.add(index);
                if (findIndexVersions(index.scope()).stream().noneMatch(this::isRebuild)) {
                    upgraded.add(SchemaSpec.Index.of(index).createBuildingIndex(newId++));
                }
            } else {
                upgraded.add(index.withCurrentKeyFormat());
            }
        }
        return upgraded.equals(indexes)
                ? this
                : new Schema(version + 1, newId, upgraded, edgeOrders, expiryRules, feed);
    }

    /** Returns whether {@code index} is being built to replace a ready index that differs only in its key format. */
    public boolean isRebuild(IndexDefinition index) {
        IndexDefinition serving = index.isBuilding() ? findIndex(index.scope()) : null;
        return serving != null
                && !serving.isBuilding()
                && serving.needsRebuild()
                && SchemaSpec.Index.of(serving).equals(SchemaSpec.Index.of(index));
    }

    /** Returns this version with one entry, the one that serves, for each index that is changing its key format. */
    public Schema withoutRebuilds() {
        return new Schema(
                version,
                nextIndexId,
                indexes.stream()
                        .filter(index -> !isRebuild(index) && !isReplacedByRebuild(index))
                        .toList(),
                edgeOrders,
                expiryRules,
                feed);
    }

    private boolean isReplacedByRebuild(IndexDefinition index) {
        return index.isDropping()
                && index.needsRebuild()
                && indexes.stream()
                        .anyMatch(other -> !other.isDropping()
                                && SchemaSpec.Index.of(other).equals(SchemaSpec.Index.of(index)));
    }

    /** Returns the successor of this schema that has {@code newIndexes}. */
    public Schema withIndexes(List<IndexDefinition> newIndexes) {
        return new Schema(version + 1, nextIndexId, newIndexes, edgeOrders, expiryRules, feed);
    }

    private static void writeSchema(ByteWriter writer, Schema schema) {
        int flags = (schema.expiryRules.isEmpty() ? 0 : HAS_EXPIRY_RULES) | (schema.feed == null ? 0 : HAS_FEED);
        FORMAT_1_CODEC.encode(
                writer, new Format1(schema.version, schema.nextIndexId | flags, schema.indexes, schema.edgeOrders));
        if (!schema.expiryRules.isEmpty()) {
            RULES_CODEC.encode(writer, schema.expiryRules);
        }
        if (schema.feed != null) {
            writer.writeVarLong(schema.feed.retentionSeconds());
        }
    }

    private static Schema readSchema(ByteReader reader) {
        Format1 stored = FORMAT_1_CODEC.decode(reader);
        return new Schema(
                stored.version,
                stored.nextIndexIdAndFlag & ~(HAS_EXPIRY_RULES | HAS_FEED),
                stored.indexes,
                stored.edgeOrders,
                (stored.nextIndexIdAndFlag & HAS_EXPIRY_RULES) == 0 ? List.of() : RULES_CODEC.decode(reader),
                (stored.nextIndexIdAndFlag & HAS_FEED) == 0 ? null : new FeedConfig(reader.readVarLong()));
    }

    /** Returns whether an earlier version had an index with {@code indexId}, and this one has not. */
    public boolean hasDroppedIndex(int indexId) {
        for (IndexDefinition index : indexes) {
            if (index.id() == indexId) {
                return false;
            }
        }
        return indexId >= 0 && indexId < nextIndexId;
    }
}
