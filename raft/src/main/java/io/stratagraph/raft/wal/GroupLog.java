package io.stratagraph.raft.wal;

import io.stratagraph.raft.core.HardState;
import io.stratagraph.raft.core.LogBase;
import io.stratagraph.raft.core.LogEntry;
import io.stratagraph.raft.core.LogPosition;
import io.stratagraph.raft.core.ReplicaLog;
import io.stratagraph.raft.core.SyncedState;
import io.stratagraph.raft.wal.Records.GroupState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One group's view of the shared {@link WriteAheadLog}. Every entry that is not yet durable is cached. */
public final class GroupLog implements ReplicaLog {
    /** The most memory that an entry takes when it is not cached. */
    public static final int INDEX_BYTES_PER_ENTRY = 18;

    /** One read may yield only one frame's entries, and a follower that catches up must get many frames per append. */
    private static final int MAX_READ_COUNT = 64;

    private final int groupId;
    private final WriteAheadLog writeAheadLog;
    private final EntryIndex entries = new EntryIndex();
    private final EntryCache cache = new EntryCache();
    private HardState hardState = HardState.INITIAL;
    private Runnable syncListener = () -> {};

    /** Invariant: {@code durableIndex <= syncingIndex <= lastIndex}. */
    private long durableIndex;

    private long syncingIndex;

    private @Nullable SyncedState syncingState;
    private @Nullable SyncedState syncedState;

    /** Whether the next frame holds a change of this group. */
    boolean isDirty;

    GroupLog(int groupId, WriteAheadLog writeAheadLog) {
        this.groupId = groupId;
        this.writeAheadLog = writeAheadLog;
    }

    public int getGroupId() {
        return groupId;
    }

    /** Returns what the last completed sync has made durable, or null before this process's first one. */
    public @Nullable SyncedState getSyncedState() {
        return syncedState;
    }

    /** Sets the task that runs whenever changes of this group have become durable, before any other use of that fact. */
    public void setSyncListener(Runnable listener) {
        syncListener = listener;
    }

    @Override
    public HardState getHardState() {
        return hardState;
    }

    @Override
    public void saveHardState(HardState newState) {
        hardState = newState;
        writeAheadLog.appendState(this);
    }

    @Override
    public long getBaseIndex() {
        return entries.getBaseIndex();
    }

    @Override
    public long getLastIndex() {
        return entries.getLastIndex();
    }

    @Override
    public long getDurableIndex() {
        return durableIndex;
    }

    @Override
    public long getTerm(long index) {
        return entries.getTerm(index);
    }

    @Override
    public long findLastIndex(long maxIndex, long maxTerm) {
        return entries.findLastIndex(maxIndex, maxTerm);
    }

    @Override
    public LogBase describePrefix(long index) {
        return entries.describePrefix(index);
    }

    @Override
    public List<LogEntry> getEntries(long firstIndex, long lastIndex, int maxBytes) {
        List<LogEntry> result = new ArrayList<>();
        long index = firstIndex;
        int remainingBytes = maxBytes;
        long lastUncachedIndex = Math.min(lastIndex, cache.getFirstIndex() - 1);
        for (int readCount = 0; index <= lastUncachedIndex; readCount++) {
            if (readCount == MAX_READ_COUNT || remainingBytes <= 0) {
                return result;
            }
            for (LogEntry entry :
                    writeAheadLog.readEntries(groupId, entries, index, lastUncachedIndex, remainingBytes)) {
                result.add(entry);
                remainingBytes -= entry.getByteCount();
                index++;
            }
        }
        for (; index <= lastIndex && remainingBytes > 0; index++) {
            LogEntry entry = cache.get(index);
            result.add(entry);
            remainingBytes -= entry.getByteCount();
        }
        return result;
    }

    @Override
    public void append(long index, LogEntry entry) {
        truncateAfter(index - 1);
        long position = writeAheadLog.getAppendPosition();
        entries.append(entry, position, writeAheadLog.appendEntry(this, index, entry));
        cache.append(index, entry);
    }

    @Override
    public void reset(LogBase base) {
        cache.truncateAfter(0);
        entries.reset(base);
        durableIndex = 0;
        syncingIndex = 0;
        writeAheadLog.appendState(this);
    }

    @Override
    public void runAfterSync(Runnable task) {
        writeAheadLog.runAfterSync(this, task);
    }

    /** Discards the entries through {@code index}, whose effects are durable in the state machine. */
    public void compactThrough(long index) {
        if (index > getBaseIndex()) {
            entries.advanceBase(describePrefix(index));
            cache.removeThrough(index);
        }
    }

    public long getCachedBytes() {
        return cache.getByteCount();
    }

    /** Drops cached durable entries through {@code index}, and later ones while the cache exceeds {@code maxBytes}. */
    public void trimCache(long index, long maxBytes) {
        cache.removeThrough(Math.min(index, durableIndex));
        while (cache.getByteCount() > maxBytes && cache.getFirstIndex() <= durableIndex) {
            cache.removeThrough(cache.getFirstIndex());
        }
    }

    /** Returns the last index that is stored before {@code position} of the shared log, or the base index. */
    public long findLastIndexBefore(long position) {
        return entries.findLastIndexBefore(position);
    }

    /** Discards the log but keeps the term and vote, and remembers the committed position as a floor for votes. */
    public void discard(long commitIndex) {
        hardState = hardState
                .withVoteFloor(new LogPosition(getTerm(commitIndex), commitIndex))
                .withIntact(false);
        reset(LogBase.EMPTY);
    }

    GroupState getState() {
        return new GroupState(groupId, hardState, describePrefix(getBaseIndex()), getLastIndex());
    }

    boolean hasEntriesIn(Segment segment) {
        return findLastIndexBefore(segment.getEndPosition()) > findLastIndexBefore(segment.startPosition);
    }

    void onSyncStarted() {
        isDirty = false;
        syncingIndex = getLastIndex();
        syncingState = new SyncedState(hardState, getLastPosition());
    }

    void onSyncCompleted() {
        durableIndex = syncingIndex;
        syncedState = syncingState;
        syncListener.run();
    }

    /** Starts a replay at the base that the newest segment's first frame records. */
    void beginReplay(LogBase base) {
        entries.reset(base);
    }

    /** Skips an entry that is compacted, or that follows a dropped segment and was therefore overwritten later. */
    void replayEntry(long index, LogEntry entry, long position, int length) {
        if (index > getBaseIndex() && index <= getLastIndex() + 1) {
            entries.truncateAfter(index - 1);
            entries.append(entry, position, length);
        }
    }

    /** Returns false if entries that {@code state} refers to are absent. */
    boolean replayState(GroupState state) {
        hardState = state.hardState();
        LogBase base = state.base();
        if (state.lastIndex() == base.getIndex()) {
            entries.reset(base);
        } else if (base.getIndex() >= getBaseIndex() && state.lastIndex() <= getLastIndex()) {
            entries.truncateAfter(state.lastIndex());
            entries.advanceBase(base);
        } else {
            return false;
        }
        return true;
    }

    /** Ends a replay of format version 1, in which every log that is not empty counts as intact. */
    void finishFormat1Replay() {
        hardState = hardState.withIntact(getLastIndex() > 0);
    }

    private void truncateAfter(long index) {
        if (index < getLastIndex()) {
            entries.truncateAfter(index);
            cache.truncateAfter(index);
            durableIndex = Math.min(durableIndex, index);
            syncingIndex = Math.min(syncingIndex, index);
        }
    }
}
