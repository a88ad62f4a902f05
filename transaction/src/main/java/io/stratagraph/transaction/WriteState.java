package io.stratagraph.transaction;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.ExpiryRule;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.transaction.read.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a write transaction has beyond its snapshot. */
record WriteState(SnapshotCache cache, WriteSet writes, ReadSet reads, AssumedVertices assumptions) {
    /** A write, a read condition or a cached record, with its entries in hash tables. */
    private static final long ENTRY_BYTES = 200;

    static WriteState create(Snapshot snapshot, WriteOptions options) {
        WriteSet writes = new WriteSet(snapshot.getSchema(), options);
        VertexQuery propertyQuery =
                options.onlyRemoves() ? createRemovalQuery(snapshot.getSchema()) : VertexQuery.WHOLE;
        SnapshotCache cache = new SnapshotCache(snapshot, propertyQuery);
        return new WriteState(cache, writes, new ReadSet(writes), new AssumedVertices(cache, writes));
    }

    private static VertexQuery createRemovalQuery(Schema schema) {
        Stream<String> uniqueKeys =
                schema.indexes().stream().filter(IndexDefinition::unique).flatMap(index -> index.properties().stream());
        Stream<String> expiryKeys =
                schema.findExpiryRules(ElementType.VERTEX).stream().map(ExpiryRule::property);
        return new VertexQuery(
                List.of(),
                List.of(),
                true,
                Stream.concat(uniqueKeys, expiryKeys).distinct().toList());
    }

    /** Returns each vertex with the buffered writes applied, or null if it is absent or does not match. */
    CompletableFuture<List<@Nullable VertexRecord>> readVertices(List<ElementId> ids, VertexQuery query) {
        boolean[] isStored = new boolean[ids.size()];
        List<ElementId> storedIds = new ArrayList<>(ids.size());
        for (int index = 0; index < isStored.length; index++) {
            VertexChange change = writes.findVertexChange(ids.get(index));
            isStored[index] = change == null || !change.hidesStored();
            if (isStored[index]) {
                storedIds.add(ids.get(index));
            }
        }
        boolean needsProperties = !query.filters().isEmpty()
                || (query.returnsRecord() && !List.of().equals(query.propertyKeys()));
        CompletableFuture<List<@Nullable VertexRecord>> read = cache.readVertices(storedIds, needsProperties);
        return assumptions.joinExpectedReads(read, storedIds).thenApply(storedRecords -> {
            List<@Nullable VertexRecord> records = new ArrayList<>(isStored.length);
            int storedIndex = 0;
            for (int index = 0; index < isStored.length; index++) {
                VertexRecord stored = isStored[index] ? storedRecords.get(storedIndex++) : null;
                if (isStored[index] && stored == null) {
                    reads.addAbsentVertex(ids.get(index));
                }
                records.add(applyWrites(ids.get(index), stored, query));
            }
            return records;
        });
    }

    /** Returns the transaction's view of the vertex whose snapshot record is {@code stored}, if that view matches. */
    @Nullable
    VertexRecord applyWrites(ElementId id, @Nullable VertexRecord stored, VertexQuery query) {
        VertexChange change = writes.findVertexChange(id);
        VertexRecord current = change == null ? stored : change.applyTo(stored);
        return current != null && query.matches(current) ? current : null;
    }

    /** Returns the snapshot's value of each claim, or an empty array, and registers the read. */
    CompletableFuture<List<byte[]>> readClaims(List<ClaimKey> keys) {
        for (ClaimKey key : keys) {
            reads.addCondition(new ReadCondition.Claim(key));
        }
        return cache.readClaims(keys);
    }

    /** Reads the stored values of {@code claims}, and returns the mutations that apply its changes. */
    CompletableFuture<List<Mutation>> planClaims(ClaimSet claims, boolean keepsDuplicates) {
        return readClaims(claims.getKeys()).thenCompose(storedValues -> {
            List<Mutation> mutations = new ArrayList<>();
            List<ClaimKey> sharedKeys = claims.appendMutations(storedValues, keepsDuplicates, mutations);
            return sharedKeys.isEmpty()
                    ? CompletableFuture.completedFuture(mutations)
                    : DuplicateRegistry.planEntries(this, sharedKeys)
                            .thenApply(entries -> Stream.concat(mutations.stream(), entries.stream())
                                    .toList());
        });
    }

    /** Returns whether the transaction reads and writes only the properties of {@code vertex}, and reads only keys of its slot. */
    boolean isConfinedTo(ElementId vertex) {
        return writes.getVertexChanges().stream().allMatch(change -> change.id.equals(vertex))
                && writes.getEdgeChanges().isEmpty()
                && writes.getExplicitMutations().isEmpty()
                && reads.collectConditions().stream().allMatch(read -> read.getSlot() == vertex.getSlot());
    }

    long estimateRetainedBytes() {
        return writes.getSize().getByteCount()
                + writes.getSize().getIdBytes()
                + cache.getLargeRecordBytes()
                + ENTRY_BYTES * (writes.getSize().getWriteCount() + reads.getConditionCount() + cache.getEntryCount());
    }
}
