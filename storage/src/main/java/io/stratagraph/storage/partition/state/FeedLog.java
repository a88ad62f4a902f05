package io.stratagraph.storage.partition.state;

import io.stratagraph.model.Version;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.protocol.feed.FeedEpochEnd;
import io.stratagraph.protocol.feed.FeedRecord;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A partition's commits in the order in which they were applied, which is not that of their versions. It stores nothing until it
 * is first turned on.
 *
 * <p>Invariant: while it is on, it has every commit with mutations whose version is above {@link #getStart}.
 */
public final class FeedLog extends SequencedLog<FeedEntry> {
    /** Bounds a stored value, and so what a seek reads, however large a transaction is. */
    static final int MAX_FRAGMENT_BYTES = 64 << 10;

    /** A cursor expires after so many recovery epochs. */
    private static final int MAX_EPOCH_END_COUNT = 64;

    private static final Codec<Header> HEADER_CODEC =
            Codecs.forType(Header.class).withFormatVersion("feed log", 1);
    private static final Codec<List<Mark>> MARKS_CODEC = Codecs.forList(Codecs.forType(Mark.class));

    private static final RecordFormat<FeedEntry> FORMAT = new RecordFormat<>(
            "feed",
            Section.FEED,
            Codecs.forList(FeedEntry.CODEC),
            new FeedEntry(Version.ZERO, 0, 0, 0, new byte[0]),
            FeedEntry::estimateByteCount,
            entries -> new RecordFormat.Packed<>(
                    entries.stream().mapToLong(FeedEntry::estimateByteCount).sum(), () -> entries));

    /**
     * The end of the log at a leader's wall time. The log is trimmed only at marks, so a trim reads nothing.
     *
     * @param epochMillis {@link #NO_TIME} for the mark of {@link #turnOn}, until the leader logs the next
     * @param highest at least the version of every commit through {@code position}
     * @param byteCount the size of all entries through {@code position}
     */
    public record Mark(long epochMillis, long position, Version highest, long byteCount) {
        public static final long NO_TIME = 0;
    }

    private record Header(
            long trimmedPosition, long end, Version highest, long byteCount, List<FeedEpochEnd> epochEnds) {}

    private final PartitionKeys keys;
    private final List<FeedEpochEnd> epochEnds;

    /** Empty while the log is off. Otherwise the first one is at the trimmed position. */
    private final List<Mark> marks;

    private Version highest;
    private long byteCount;
    private boolean hasNewEntries;
    private boolean hasNewMarksOrEpochs;

    private FeedLog(PartitionKeys keys, KeyValueStore store, Header header) {
        super(FORMAT, keys, store, header.trimmedPosition, header.end);
        this.keys = keys;
        this.highest = header.highest;
        this.byteCount = header.byteCount;
        this.epochEnds = new ArrayList<>(header.epochEnds);
        byte[] storedMarks = store.get(getMarksKey(keys));
        this.marks = new ArrayList<>(storedMarks == null ? List.of() : MARKS_CODEC.fromBytes(storedMarks));
    }

    static FeedLog load(PartitionKeys keys, KeyValueStore store) {
        byte[] header = store.get(keys.getPrefix(Section.FEED));
        return new FeedLog(
                keys,
                store,
                header == null ? new Header(0, 0, Version.ZERO, 0, List.of()) : HEADER_CODEC.fromBytes(header));
    }

    public boolean isOn() {
        return !marks.isEmpty();
    }

    /** Requires {@link #isOn}. */
    public Version getStart() {
        return marks.getFirst().highest;
    }

    /** Returns a version at or above the start and every entry. */
    public Version getHighestVersion() {
        return highest;
    }

    public List<FeedEpochEnd> listEpochEnds() {
        return List.copyOf(epochEnds);
    }

    /** Returns a view, oldest first. */
    public List<Mark> getMarks() {
        return marks;
    }

    /** Returns about the size of the entries after {@code mark}. */
    public long getByteCountAfter(Mark mark) {
        return byteCount - mark.byteCount;
    }

    /** Returns the size of the fragments that are not trimmed. */
    public long getRetainedByteCount() {
        return isOn()
                ? getByteCountAfter(marks.getFirst()) - (getEnd() - getTrimmedPosition()) * FeedRecord.OVERHEAD_BYTES
                : 0;
    }

    /** Returns whether no commit of a later epoch can be at or below a cursor of the ended {@code epoch} at {@code timestamp}. */
    public boolean continuesEpoch(long epoch, long timestamp) {
        return epochEnds.stream().anyMatch(end -> end.epoch() == epoch && timestamp <= end.leaseTimestamp());
    }

    /** Starts an empty log. {@code startTimestamp} is at least that of every commit and every vote so far. */
    void turnOn(long startTimestamp) {
        continueFrom(Version.getLastAt(startTimestamp), List.of());
    }

    /** Starts an empty log after another partition's, whose cursors stay valid. */
    void continueFrom(Version start, List<FeedEpochEnd> earlierEpochEnds) {
        turnOff();
        epochEnds.addAll(earlierEpochEnds);
        highest = start;
        marks.add(new Mark(Mark.NO_TIME, getEnd(), highest, byteCount));
    }

    /** Discards all entries, and invalidates the cursors of earlier epochs. */
    void turnOff() {
        trim(getEnd());
        marks.clear();
        epochEnds.clear();
        hasNewMarksOrEpochs = true;
    }

    /** Appends a commit. Neither it nor a later one has a timestamp at or below {@code floor}. */
    void appendCommit(Version version, long floor, PrepareRecord record) {
        highest = Version.max(highest, version);
        byte[] encoded = record.encodedMutations();
        for (int offset = 0; offset < encoded.length; offset += MAX_FRAGMENT_BYTES) {
            byte[] fragment = encoded.length <= MAX_FRAGMENT_BYTES
                    ? encoded
                    : Arrays.copyOfRange(encoded, offset, Math.min(encoded.length, offset + MAX_FRAGMENT_BYTES));
            FeedEntry entry =
                    new FeedEntry(version, highest.commitTimestamp(), floor, record.schemaVersion(), fragment);
            append(entry);
            byteCount += entry.estimateByteCount();
        }
        hasNewEntries = true;
    }

    void addMark(long epochMillis) {
        if (!isOn()) {
            return;
        }
        Mark first = marks.getFirst();
        if (first.epochMillis == Mark.NO_TIME) {
            marks.set(0, new Mark(epochMillis, first.position, first.highest, first.byteCount));
        }
        if (marks.getLast().position < getEnd()) {
            marks.add(new Mark(epochMillis, getEnd(), highest, byteCount));
        }
        hasNewMarksOrEpochs = true;
    }

    /** Discards the entries through the last mark at or before {@code position}. */
    void trimToMark(long position) {
        int markCount =
                (int) marks.stream().filter(mark -> mark.position <= position).count();
        if (markCount > 1) {
            marks.subList(0, markCount - 1).clear();
            trim(marks.getFirst().position);
            hasNewMarksOrEpochs = true;
        }
    }

    void endEpoch(long epoch, long leaseTimestamp) {
        if (isOn()) {
            epochEnds.add(new FeedEpochEnd(epoch, leaseTimestamp));
            if (epochEnds.size() > MAX_EPOCH_END_COUNT) {
                epochEnds.removeFirst();
            }
            hasNewMarksOrEpochs = true;
        }
    }

    @Override
    Consumer<WriteBatch> captureChanges() {
        if (!hasNewEntries && !hasNewMarksOrEpochs) {
            return _ -> {};
        }
        byte[] header = HEADER_CODEC.toBytes(new Header(getTrimmedPosition(), getEnd(), highest, byteCount, epochEnds));
        byte[] changedMarks = hasNewMarksOrEpochs ? MARKS_CODEC.toBytes(marks) : null;
        hasNewEntries = false;
        hasNewMarksOrEpochs = false;
        return super.captureChanges().andThen(batch -> {
            batch.put(keys.getPrefix(Section.FEED), header);
            if (changedMarks != null) {
                batch.put(getMarksKey(keys), changedMarks);
            }
        });
    }

    /** The key sorts between the header and the segments. */
    private static byte[] getMarksKey(PartitionKeys keys) {
        byte[] prefix = keys.getPrefix(Section.FEED);
        return Arrays.copyOf(prefix, prefix.length + 1);
    }
}
