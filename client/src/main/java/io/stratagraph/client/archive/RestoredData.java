package io.stratagraph.client.archive;

import io.stratagraph.client.backup.BackupDirectory;
import io.stratagraph.client.backup.BackupManifest;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.IndexedEdges;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.ExpiryPredicates;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.model.schema.SchemaSpec;
import io.stratagraph.protocol.backup.BackupMethods;
import io.stratagraph.protocol.backup.BackupMethods.ElementKind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tests the data files of a restore against entries of its schema, before anything is written. */
record RestoredData(BackupDirectory directory, BackupManifest manifest) {
    /** The hashes take up to 48 bytes each while their table grows. */
    private static final long MAX_UNIQUE_VALUE_COUNT = Runtime.getRuntime().maxMemory() / 128;

    /** Returns how many elements each rule would remove at {@code epochMillis}, without the rules that would remove none. */
    Map<ExpiryRule, Long> countExpiredElements(long epochMillis) throws IOException {
        Map<ExpiryRule, Long> counts = new LinkedHashMap<>();
        for (ElementType element : ElementType.values()) {
            Map<String, ExpiryRule> rulesByLabel = manifest.schema().expiryRules().stream()
                    .filter(rule -> rule.element() == element)
                    .collect(Collectors.toMap(ExpiryRule::label, rule -> rule));
            if (!rulesByLabel.isEmpty()) {
                forEachElement(element, record -> {
                    ExpiryRule rule = rulesByLabel.get(record.label());
                    if (rule != null && isExpired(rule, record, epochMillis)) {
                        counts.merge(rule, 1L, Long::sum);
                    }
                });
            }
        }
        return counts;
    }

    private static boolean isExpired(ExpiryRule rule, VertexRecord record, long epochMillis) {
        return rule.element() == ElementType.VERTEX
                ? ExpiryPredicates.isExpiredVertex(rule, record, epochMillis)
                : record.getValues(rule.property()).stream()
                        .anyMatch(value -> ExpiryPredicates.isExpiredValue(rule, value.value(), epochMillis));
    }

    /** Returns those of {@code candidates} that the data is proved to satisfy. That excludes a unique one whose values exceed the heap. */
    List<SchemaSpec.Index> retainSatisfiedIndexes(List<SchemaSpec.Index> candidates) throws IOException {
        List<IndexDefinition> indexes = new ArrayList<>(
                new SchemaSpec(candidates, List.of()).applyTo(Schema.EMPTY).indexes());
        LongSet claimHashes = new LongOpenHashSet();
        for (ElementType element : ElementType.values()) {
            if (indexes.stream().anyMatch(index -> index.scope().element() == element)) {
                forEachElement(
                        element,
                        record -> indexes.removeIf(index -> index.scope().element() == element
                                && index.acceptsLabel(record.label())
                                && !satisfiesIndex(record, index, claimHashes)));
            }
        }
        return indexes.stream().map(SchemaSpec.Index::of).toList();
    }

    private static boolean satisfiesIndex(VertexRecord record, IndexDefinition index, LongSet claimHashes) {
        if (!index.getValues(record.properties()).stream().allMatch(value -> index.fitsValue(value.value()))) {
            return false;
        }
        Set<ClaimKey> claims = index.unique() ? Set.copyOf(index.computeClaimKeys(record)) : Set.of();
        return claims.stream()
                .allMatch(claim -> claimHashes.size() < MAX_UNIQUE_VALUE_COUNT && claimHashes.add(claim.getHash()));
    }

    /** Passes an edge as its {@linkplain IndexedEdges record}. */
    private void forEachElement(ElementType element, Consumer<VertexRecord> action) throws IOException {
        for (int partition = 0; partition < manifest.partitionCount(); partition++) {
            if (element == ElementType.VERTEX) {
                directory.forEachBlock(
                        ElementKind.VERTICES,
                        partition,
                        block -> BackupMethods.VERTICES_CODEC.fromBytes(block).forEach(action));
            } else {
                directory.forEachBlock(
                        ElementKind.EDGES,
                        partition,
                        block -> BackupMethods.EDGES_CODEC.fromBytes(block).stream()
                                .map(IndexedEdges::convertToRecord)
                                .forEach(action));
            }
        }
    }
}
