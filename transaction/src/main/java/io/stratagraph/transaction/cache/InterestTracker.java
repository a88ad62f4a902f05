package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.protocol.stream.InterestSet;
import io.stratagraph.protocol.stream.StreamMethods;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's {@link InterestSet} a superset of the keys of one {@link PartitionCache}, and close to them. One update is in transit at
 * a time, and the next repeats a failed one, so the leader may skip any but the newest. Performs no I/O.
 */
final class InterestTracker {
    /** With three lists each, up to 7% of the other keys are false positives. A set that has just doubled has 1%. */
    private static final int MAX_ENTRIES_PER_WORD = 4;

    private static final int MAX_SWEPT_WORD_COUNT = 256;

    private final PartitionCache cache;
    private int indexBits;

    /** The leader's words from this one on may have keys that the cache lacks. */
    private int sweepIndex;

    private List<PropertyFilter> sentTests = List.of();

    /** The changed tags of the update in transit, or null. */
    private @Nullable IntArrayList sentTags;

    private int sentSweepIndex;
    private long sentCount;
    private long acknowledgedNumber;
    private boolean isUpdateRequested;

    InterestTracker(PartitionCache cache) {
        this.cache = cache;
    }

    /** Returns the number of the first update that has the current entries and filters. */
    long requestUpdate() {
        isUpdateRequested = true;
        return sentCount + 1;
    }

    /** Returns whether the leader selects all events after the subscription's position by update {@code number}, or by a later one. */
    boolean isAcknowledged(long number) {
        return acknowledgedNumber >= number;
    }

    /** Returns the update for the next sync, which {@link #finishUpdate} must follow, or null. */
    StreamMethods.@Nullable InterestUpdate beginUpdate() {
        EntryTable table = cache.table;
        boolean isSweeping = sweepIndex < 1 << indexBits;
        if (sentTags != null
                || !(isUpdateRequested
                        || isSweeping
                        || table.hasChangedTags()
                        || cache.getMatchSets().length != sentTests.size())) {
            return null;
        }
        while (table.getEntryCount() > MAX_ENTRIES_PER_WORD << indexBits && indexBits < InterestSet.MAX_INDEX_BITS) {
            indexBits++;
            sweepIndex = 0;
        }
        sentTags = table.takeChangedTags();
        sentSweepIndex = sweepIndex;
        sweepIndex = Math.min(sweepIndex + MAX_SWEPT_WORD_COUNT, 1 << indexBits);
        sentTests = cache.listTests();
        sentCount++;
        isUpdateRequested = false;
        return new StreamMethods.InterestUpdate(indexBits, encodeWords(sentTags), sentTests);
    }

    /** {@code isApplied} requires that the events of the update's response have been applied too. */
    void finishUpdate(boolean isApplied) {
        if (isApplied) {
            acknowledgedNumber = sentCount;
        } else if (sentTags != null) {
            sentTags.forEach(cache.table::markTagChanged);
            sweepIndex = sentSweepIndex;
            isUpdateRequested = true;
        }
        sentTags = null;
    }

    private byte[] encodeWords(IntArrayList tags) {
        ByteWriter writer = new ByteWriter();
        for (int position = 0; position < tags.size(); position++) {
            int index = InterestSet.computeIndex(tags.getInt(position), indexBits);
            if (index < sentSweepIndex || index >= sweepIndex) {
                InterestSet.writeWord(writer, index, computeWord(index));
            }
        }
        for (int index = sentSweepIndex; index < sweepIndex; index++) {
            InterestSet.writeWord(writer, index, computeWord(index));
        }
        return writer.toByteArray();
    }

    private long computeWord(int index) {
        int shift = Integer.SIZE - indexBits;
        return cache.table.combineEntries(
                (int) ((long) index << shift), (int) (((index + 1L) << shift) - 1), this::computeBits);
    }

    private long computeBits(int tag, StoredValue value) {
        if (value.isDeclined) {
            return 0;
        }
        if (value.isRow) {
            return InterestSet.computeBits(InterestSet.computeRowKey(tag));
        }
        long bits = 0;
        for (int list = value.start; list < value.end; list = Fields.getEnd(value.array, list)) {
            if (!CachedLists.isDeclined(value.array, list)) {
                String label = cache.names.getName(Fields.getToken(value.array, list));
                bits |= InterestSet.computeBits(InterestSet.computeListKey(tag, label));
            }
        }
        return bits;
    }
}
