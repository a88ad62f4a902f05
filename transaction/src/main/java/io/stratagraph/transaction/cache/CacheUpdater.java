package io.stratagraph.transaction.cache;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.protocol.stream.StreamMethods;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Makes all changes to the entries of one {@link PartitionCache}: it records events as {@link Change}s, and merges those into the base
 * once no recent snapshot precedes them. Removing an entry is always safe. Performs no I/O.
 */
final class CacheUpdater {
    /** A fill of a long list cannot tell yet which changes lie past its end, so it keeps this many times the usual number. */
    private static final int FILL_CHANGE_FACTOR = 16;

    /** A property or label with more than this fraction of the allowed changes is excluded, so that the others stay cached. */
    private static final int HOT_SCOPE_DIVISOR = 2;

    /** An entry that was unchanged for this many retention periods merges at once, since few reads will want its old value. */
    private static final int COLD_RETENTION_COUNT = 50;

    /** An entry whose values exceed this size retains them for only a fraction of the usual time. */
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private static final int SHORT_RETENTION_DIVISOR = 8;
    private static final int RETAINED_LAG_COUNT = 2;

    /** An entry with an exclusion is removed after this time, since the scope may have become quiet or been erased. */
    private static final long EXCLUSION_LENGTH = Timestamps.fromMillis(10_000);

    /** An entry with a declined row or list is removed after this time, since that may have become quiet. */
    private static final long DECLINE_LENGTH = Timestamps.fromMillis(60_000);

    private static final long PURGE_PERIOD = Timestamps.fromMillis(1_000);

    /** Every segment is rewritten within about this time, so that erased values leave memory. */
    private static final long COMPACTION_PERIOD = Timestamps.fromMillis(600_000);

    /** An entry that has a committed change, or an exclusion, at {@code timestamp}. */
    private record ChangedEntry(OpenEntry entry, long timestamp) {}

    private record DeclinedTag(int tag, long timestamp) {}

    /** The entries that one pending transaction changes. */
    private record PendingEntries(OpenEntry entry, @Nullable PendingEntries next) {}

    final PartitionCache cache;
    final StreamMethods.ListLayout layout;
    final FilterUpdater filters;
    final InterestTracker interest;
    private final EntryTable table;
    private final CacheOptions options;
    private final ChangeDecoder decoder;
    private final EventBatch batch;
    private final ChangeCost changeCost;
    private final long retention;

    /** A transaction that changes no cached key has no object. */
    private final Long2ObjectMap<PendingEntries> pendingEntries = new Long2ObjectOpenHashMap<>();

    private final Queue<ChangedEntry> changedEntries = new ArrayDeque<>();
    private final Queue<ChangedEntry> excludedEntries = new ArrayDeque<>();
    private final Queue<DeclinedTag> declinedTags = new ArrayDeque<>();
    private long lastCompactionTimestamp;
    private long lastPurgeTimestamp;
    private long stableTimestamp = Long.MAX_VALUE;

    /** The updaters of one loop share {@code batch} and {@code changeCost}. */
    CacheUpdater(
            PartitionCache cache,
            StreamMethods.ListLayout layout,
            CacheOptions options,
            EventBatch batch,
            ChangeCost changeCost) {
        this.cache = cache;
        this.layout = layout;
        this.table = cache.table;
        this.options = options;
        this.decoder = new ChangeDecoder(cache.names, layout.orders());
        this.filters = new FilterUpdater(cache, decoder);
        this.interest = new InterestTracker(cache);
        this.batch = batch;
        this.changeCost = changeCost;
        this.retention = Timestamps.fromNanos(options.retention().toNanos());
    }

    StreamMethods.ResumePoint createResumePoint() {
        return new StreamMethods.ResumePoint(cache.getClosedTimestamp(), cache.listTests());
    }

    /**
     * Returns the updater of the same cache for another stream, which delivers neither the {@code missed} writes nor the outcomes of this
     * one's. Nothing may use this updater afterwards.
     */
    CacheUpdater resumeStream(StreamMethods.ResumePoint point, StreamMethods.MissedWrites missed) {
        table.removeOpenEntries();
        for (ByteReader tags = new ByteReader(missed.tags()); tags.hasRemaining(); ) {
            table.removeEntry(tags.readInt());
        }
        filters.resumeSets(point, missed);
        CacheUpdater next = new CacheUpdater(cache, layout, options, batch, changeCost);
        next.declinedTags.addAll(declinedTags);
        return next;
    }

    int getNameCount() {
        return decoder.getPartitionNames().size();
    }

    /** Takes {@link StreamMethods.Events#names}, which must precede the events of their response. */
    void setNames(List<String> names) {
        decoder.setPartitionNames(names);
        rankLabels();
    }

    int getOrderKey(int label) {
        return decoder.getOrderKey(label);
    }

    /** Returns the token of a label that an entry is about to hold. */
    int internLabel(String label) {
        int token = cache.names.intern(label);
        if (cache.getRank(token) == PartitionCache.NO_RANK
                && decoder.getPartitionNames().contains(label)) {
            rankLabels();
        }
        return token;
    }

    /** Applies the events of {@code response} from {@code position} on. */
    void applyEvents(StreamMethods.Events response, long position) {
        byte[] events = response.events();
        ByteReader reader = batch.openEvents(response, position);
        for (int count = batch.readItems(reader); count > 0; count = batch.readItems(reader)) {
            // No entry appears while events are applied, so a key without a location needs no second look.
            TableProbe probe = batch.locateEntries(table, count);
            for (int index = 0; index < count; index++) {
                if (batch.targets[index] == EventBatch.NO_TARGET) {
                    releaseTransaction(batch.transactionIds[index], batch.timestamps[index]);
                    continue;
                }
                if (batch.targets[index] == ChangeEvents.ROW) {
                    filters.addChange(
                            batch.idHashes[index], events, batch.changeOffsets[index], batch.changeLengths[index]);
                }
                if (probe.locations[index] != EntryIndex.NO_LOCATION) {
                    addChange(events, index, probe.getTag(index));
                }
            }
        }
    }

    /**
     * Replaces the entry of a key with one that collects the changes that are locked from now on.
     *
     * @param emptyLists the labels to collect; empty for a row
     */
    OpenEntry beginFill(int target, byte[] encodedId, byte[] emptyLists) {
        OpenEntry entry = EntryTable.createEntry(target, encodedId, CacheEntry.ofValue(CacheEntry.FILLING, emptyLists));
        table.putEntry(entry, entry.state);
        table.markTagChanged(entry.tag);
        return entry;
    }

    /**
     * Makes {@code entry} ready, unless it has been removed.
     *
     * @param timestamp above the commit of every write to its key that was locked before {@link #beginFill}
     * @param base the value at {@code timestamp}, or null if it is too large
     */
    void finishFill(OpenEntry entry, long timestamp, byte @Nullable [] base) {
        if (!entry.isOpen()) {
            return;
        }
        if (base == null || base.length > getMaxBytes(entry)) {
            declineEntry(entry);
            return;
        }
        CacheEntry state = entry.state.withBase(
                timestamp,
                base,
                change -> (change.isCommitted() && change.timestamp() <= timestamp) || isIgnored(base, change),
                options);
        putAndScheduleMerge(entry, state);
    }

    void cancelFill(OpenEntry entry) {
        if (entry.isOpen()) {
            table.removeEntry(entry.tag);
        }
    }

    /** Returns whether an entry holds overwritten values, which {@link #mergeOldChanges} removes as the closed timestamp advances. */
    boolean hasUnmergedChanges() {
        return !changedEntries.isEmpty() || !excludedEntries.isEmpty();
    }

    void mergeOldChanges() {
        long horizon = getEarlyMergeTimestamp() - computeRetention();
        while (!changedEntries.isEmpty() && changedEntries.element().timestamp <= horizon) {
            OpenEntry entry = changedEntries.remove().entry;
            if (entry.isOpen()) {
                putEntry(entry, entry.state.mergeChanges(horizon));
            }
        }
        while (!excludedEntries.isEmpty() && excludedEntries.element().timestamp <= horizon - EXCLUSION_LENGTH) {
            cancelFill(excludedEntries.remove().entry);
        }
        while (!declinedTags.isEmpty() && declinedTags.element().timestamp <= horizon - DECLINE_LENGTH) {
            table.removeEntry(declinedTags.remove().tag);
        }
        if (horizon - lastPurgeTimestamp > PURGE_PERIOD) {
            lastPurgeTimestamp = horizon;
            pendingEntries.long2ObjectEntrySet().removeIf(links -> !isAwaited(links.getLongKey(), links.getValue()));
        }
        if (horizon - lastCompactionTimestamp > COMPACTION_PERIOD / (table.getSegmentCount() + 1)) {
            lastCompactionTimestamp = horizon;
            table.compactOldestSegment();
        }
    }

    /** The stream may omit the release of a transaction whose entries have been removed. */
    private static boolean isAwaited(long transactionId, @Nullable PendingEntries links) {
        for (PendingEntries link = links; link != null; link = link.next) {
            if (link.entry.isOpen() && link.entry.state.hasPendingChange(transactionId)) {
                return true;
            }
        }
        return false;
    }

    private void rankLabels() {
        List<String> names = decoder.getPartitionNames();
        int[] tokens = cache.names.findTokens(names);
        int[] ranks = new int[Arrays.stream(tokens).max().orElse(0) + 1];
        for (int index = 0; index < tokens.length; index++) {
            ranks[tokens[index]] = ChangeEvents.computeRank(index + 1);
        }
        cache.setRanks(ranks);
    }

    private void addChange(byte[] events, int index, int tag) {
        StoredValue value = table.findValue(tag);
        if (value == null || value.isDeclined) {
            return;
        }
        if (batch.changeLengths[index] == 0) {
            table.removeEntry(tag);
            return;
        }
        boolean isRow = batch.targets[index] == ChangeEvents.ROW;
        int list = isRow ? Fields.NOT_FOUND : value.findList(decoder.readLabel(batch.openChange(events, index)));
        if (!isRow && (list == Fields.NOT_FOUND || CachedLists.isDeclined(value.array, list))) {
            return;
        }
        Change change = decoder.decodeChange(
                batch.transactionIds[index], batch.timestamps[index], batch.openChange(events, index));
        if (cache.names.isFull()) {
            table.removeEntry(tag);
            return;
        }
        int cost = changeCost.chargeChange(value.end - value.start);
        boolean hasCredit = isRow || CachedLists.tryChargeChange(value.array, list, cost);
        if (hasCredit && !isRow && value.isPacked && CachedLists.ignoresChange(value.array, list, change)) {
            return;
        }
        OpenEntry entry =
                table.findEntry(batch.targets[index], tag, events, batch.idOffsets[index], batch.idLengths[index]);
        if (entry == null || !entry.isCollecting) {
            return;
        }
        CacheEntry state = entry.state;
        boolean isChargedRow = isRow && state.isReady();
        if (isChargedRow) {
            entry.credit -= cost;
        }
        if (isChargedRow && entry.credit <= 0) {
            declineEntry(entry);
        } else if (!hasCredit) {
            putEntry(entry, declineList(entry, state, change.scope()));
        } else if (!state.isExcluded(change.scope()) && (value.isPacked || !isIgnored(state.base(), change))) {
            recordChange(entry, change);
        }
    }

    private void declineEntry(OpenEntry entry) {
        entry.credit = Credits.INITIAL;
        table.putEntry(entry, CacheEntry.ofValue(CacheEntry.DECLINED, Fields.EMPTY));
        recordDecline(entry);
    }

    /** Returns {@code state} without the edges and changes of {@code label}, which the caller must put. */
    private CacheEntry declineList(OpenEntry entry, CacheEntry state, int label) {
        recordDecline(entry);
        byte[] base = CachedLists.declineList(state.base(), label);
        return state.withBase(state.baseTimestamp(), base, change -> change.scope() == label, options);
    }

    private void recordDecline(OpenEntry entry) {
        table.markTagChanged(entry.tag);
        declinedTags.add(new DeclinedTag(entry.tag, cache.getClosedTimestamp()));
    }

    void setStableTimestamp(long timestamp) {
        stableTimestamp = timestamp;
    }

    /** A base above the stable timestamp would make new reads miss. */
    private long getEarlyMergeTimestamp() {
        return Math.min(cache.getClosedTimestamp(), stableTimestamp);
    }

    /**
     * The lag of the stable timestamp is about the latency of a commit, and so of the requests that still need old values. Each young
     * collection copies the retained values.
     */
    private long computeRetention() {
        long lag = cache.getClosedTimestamp() - getEarlyMergeTimestamp();
        return Math.min(
                retention,
                Math.max(retention / SHORT_RETENTION_DIVISOR, Math.min(lag, retention) * RETAINED_LAG_COUNT));
    }

    private void recordChange(OpenEntry entry, Change change) {
        CacheEntry state = entry.state.withPendingChange(change);
        int maxScopeCount = Math.max(1, getMaxChangeCount(state) / HOT_SCOPE_DIVISOR);
        if (state.changes().length > maxScopeCount) {
            state = state.mergeChanges(getEarlyMergeTimestamp());
        }
        int scope = change.scope();
        if (scope != Change.WHOLE_ENTRY && state.countChanges(scope) > maxScopeCount) {
            excludedEntries.add(new ChangedEntry(entry, cache.getClosedTimestamp()));
            state = state.withBase(state.baseTimestamp(), state.base(), other -> other.scope() == scope, options);
            putEntry(entry, state.withPendingChange(Change.createExclusion(scope)));
            return;
        }
        putEntry(entry, state);
        PendingEntries others = pendingEntries.get(change.transactionId());
        if (others == null || !others.entry.equals(entry)) {
            pendingEntries.put(change.transactionId(), new PendingEntries(entry, others));
        }
    }

    private void releaseTransaction(long transactionId, long commitTimestamp) {
        for (PendingEntries link = pendingEntries.remove(transactionId); link != null; link = link.next) {
            OpenEntry entry = link.entry;
            if (!entry.isOpen()) {
                continue;
            }
            CacheEntry state = commitTimestamp == ChangeEvents.ABORTED
                    ? entry.state.withoutPendingChanges(transactionId)
                    : entry.state.withCommit(transactionId, commitTimestamp, options);
            boolean isCold = commitTimestamp - state.baseTimestamp() > COLD_RETENTION_COUNT * retention;
            if (isCold || state.countValueBytes() > MAX_RETAINED_BYTES) {
                state = state.mergeChanges(
                        getEarlyMergeTimestamp() - (isCold ? 0 : retention / SHORT_RETENTION_DIVISOR));
            }
            putAndScheduleMerge(entry, state);
        }
    }

    private static boolean isIgnored(byte[] base, Change change) {
        return change.changesEdge() && CachedLists.ignoresChange(base, change);
    }

    private int getMaxChangeCount(CacheEntry state) {
        return options.maxChangeCount() * (state.isReady() ? 1 : FILL_CHANGE_FACTOR);
    }

    private static int getMaxBytes(OpenEntry entry) {
        return entry.target == ChangeEvents.ROW ? CachedRow.MAX_BYTES : Fields.MAX_BYTES;
    }

    private void putAndScheduleMerge(OpenEntry entry, CacheEntry state) {
        if (state.findLastCommit() > 0) {
            changedEntries.add(new ChangedEntry(entry, state.findLastCommit()));
        }
        putEntry(entry, state);
    }

    /** An entry with too many changes would soon be filled again if it were removed, so it declines their row or their busiest list. */
    private void putEntry(OpenEntry entry, CacheEntry state) {
        if (state.base().length > getMaxBytes(entry)) {
            table.removeEntry(entry.tag);
        } else if (state.changes().length <= getMaxChangeCount(state)) {
            table.putEntry(entry, state);
        } else if (entry.target == ChangeEvents.ROW || !state.isReady()) {
            declineEntry(entry);
        } else {
            putEntry(entry, declineList(entry, state, state.findBusiestScope()));
        }
    }
}
