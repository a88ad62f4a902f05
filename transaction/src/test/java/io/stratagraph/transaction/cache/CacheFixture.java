package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.IdList;
import io.stratagraph.model.SlotTable;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Direction;
import io.stratagraph.model.graph.EdgeRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.query.AdjacencyQuery;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.model.schema.EdgeOrder;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import io.stratagraph.transaction.read.AdjacencyPages;
import io.stratagraph.transaction.read.ResultColumns;
import io.stratagraph.transaction.read.VertexRecords;
import java.util.List;

/** The cache of a single partition, without a cluster. One thread may write to it, and others may look up keys within sections. */
final class CacheFixture {
    /** Sorted by {@link #KEY}. */
    static final String LABEL = "paid";

    static final String UNORDERED_LABEL = "knows";
    static final String KEY = "time";

    private static final List<String> PARTITION_NAMES = List.of(UNORDERED_LABEL, LABEL, KEY);
    private static final SlotTable SLOTS = SlotTable.divideEvenly(1);

    /** {@code value} is null unless the outcome is a hit. */
    record Result<T>(Outcome outcome, T value) {}

    final NameTable names = new NameTable();
    final ReadSections sections = new ReadSections();
    final ChangeCost changeCost = new ChangeCost();
    final PartitionCache cache;
    final CacheUpdater updater;
    final FilterSelector filters;
    private final CacheOptions options;
    private final ChangeEvents encoder = new ChangeEvents(CacheFixture::encodeName);

    CacheFixture(CacheOptions options) {
        this.options = options;
        this.filters = new FilterSelector(options);
        this.cache = new PartitionCache(0, names, options.capacityBytes(), sections);
        StreamMethods.ListLayout layout = new StreamMethods.ListLayout(List.of(new EdgeOrder(LABEL, KEY)), List.of());
        this.updater = new CacheUpdater(cache, layout, options, new EventBatch(), changeCost);
        updater.setNames(PARTITION_NAMES);
    }

    OpenEntry beginRowFill(ElementId id) {
        return updater.beginFill(ChangeEvents.ROW, ElementId.CODEC.toBytes(id), Fields.EMPTY);
    }

    void fillRow(VertexRecord vertex, long timestamp) {
        updater.finishFill(beginRowFill(vertex.id()), timestamp, CachedRow.encode(vertex, names));
    }

    OpenEntry beginListFill(ElementId id, String label) {
        ByteWriter lists = new ByteWriter();
        CachedLists.writeEmptyList(lists, updater.internLabel(label));
        return updater.beginFill(ChangeEvents.OUT_EDGES, ElementId.CODEC.toBytes(id), lists.toByteArray());
    }

    /** {@code edges} must be in the order of storage. */
    void finishListFill(OpenEntry entry, String label, List<EdgeRecord> edges, boolean isTruncated, long timestamp) {
        int token = updater.internLabel(label);
        ByteWriter lists = new ByteWriter();
        CachedLists.writeList(
                lists,
                new Fill.ListShape(Direction.OUT, token, ListLength.LONG),
                updater.getOrderKey(token),
                new CachedLists.Prefix(edges, isTruncated, true),
                names);
        updater.finishFill(entry, timestamp, lists.toByteArray());
    }

    void lock(long transactionId, long minCommitTimestamp, Mutation... mutations) {
        applyEvent(0, ChangeEvents.LOCKED, transactionId, minCommitTimestamp, mutations);
    }

    void release(long transactionId, long commitTimestamp) {
        applyEvent(0, ChangeEvents.RELEASED, transactionId, commitTimestamp);
    }

    /** Delivers a lock that precedes the reader's position, as the second of two overlapping responses does. */
    void repeatLock(long transactionId, long minCommitTimestamp, Mutation... mutations) {
        applyEvent(1, ChangeEvents.LOCKED, transactionId, minCommitTimestamp, mutations);
    }

    private void applyEvent(long readerPosition, int type, long transactionId, long timestamp, Mutation... mutations) {
        ByteWriter events = new ByteWriter();
        ChangeEvents.Writer writer = new ChangeEvents.Writer(events, 0, 0);
        writer.beginEvent(type, 0, transactionId, timestamp);
        for (Mutation mutation : mutations) {
            encoder.writeChange(events, mutation, true);
        }
        writer.endEvent(type);
        updater.applyEvents(
                new StreamMethods.Events(1, false, 0, 1, events.toByteArray(), 0, 0, 0, null, null, null),
                readerPosition);
    }

    void close(long timestamp) {
        cache.finishSync(timestamp, timestamp);
    }

    void mergeThrough(long timestamp) {
        close(timestamp);
        updater.mergeOldChanges();
    }

    Result<VertexRecord> lookUpRow(ElementId id, VertexQuery query, long timestamp) {
        IdList ids = IdList.convertIds(List.of(id));
        VertexRecords records = ResultColumns.createRecords(ids);
        Outcome outcome = lookUpKey(
                new RowLookup(query, names, filters.findFilter(query.filters()), records, new ByteWriter()),
                ids,
                timestamp);
        return new Result<>(outcome, records.getFirst());
    }

    Result<List<EdgeRecord>> lookUpEdges(ElementId id, AdjacencyQuery query, long timestamp) {
        IdList ids = IdList.convertIds(List.of(id));
        AdjacencyPages<EdgeRecord> pages = ResultColumns.createEdgePages(ids, query);
        Outcome outcome =
                lookUpKey(new ListLookup(query, names, options, ids, pages, new ByteWriter()), ids, timestamp);
        return new Result<>(
                outcome, outcome == Outcome.HIT ? List.copyOf(pages.getFirst().items()) : null);
    }

    private Outcome lookUpKey(KeyLookup lookup, IdList ids, long timestamp) {
        Outcome[] outcome = {Outcome.HIT};
        BatchLookup batch = new BatchLookup(
                new BatchLookup.Query(lookup, ids, SLOTS, 0, timestamp),
                new PartitionCache[] {cache},
                1,
                (_, miss, _) -> outcome[0] = miss);
        batch.addKey(0);
        batch.finishKeys();
        return outcome[0];
    }

    private static byte[] encodeName(String name) {
        ByteWriter writer = new ByteWriter();
        writer.writeVarInt(PARTITION_NAMES.indexOf(name) + 1);
        if (!PARTITION_NAMES.contains(name)) {
            writer.writeString(name);
        }
        return writer.toByteArray();
    }
}
