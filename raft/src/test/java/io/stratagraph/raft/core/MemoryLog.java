package io.stratagraph.raft.core;

import io.stratagraph.raft.GroupConfiguration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A log without compaction whose changes are durable at once. */
final class MemoryLog implements ReplicaLog {
    private final List<LogEntry> entries = new ArrayList<>();
    private final ArrayDeque<Runnable> syncTasks = new ArrayDeque<>();
    private HardState hardState = HardState.INITIAL;

    MemoryLog copy() {
        MemoryLog copy = new MemoryLog();
        copy.entries.addAll(entries);
        copy.hardState = hardState;
        return copy;
    }

    void runSyncTasks() {
        while (!syncTasks.isEmpty()) {
            syncTasks.removeFirst().run();
        }
    }

    @Override
    public HardState getHardState() {
        return hardState;
    }

    @Override
    public void saveHardState(HardState newState) {
        hardState = newState;
    }

    @Override
    public long getBaseIndex() {
        return 0;
    }

    @Override
    public long getLastIndex() {
        return entries.size();
    }

    @Override
    public long getDurableIndex() {
        return entries.size();
    }

    @Override
    public long getTerm(long index) {
        return index == 0 ? 0 : entries.get((int) index - 1).term();
    }

    @Override
    public long findLastIndex(long maxIndex, long maxTerm) {
        long index = Math.min(maxIndex, getLastIndex());
        while (getTerm(index) > maxTerm) {
            index--;
        }
        return index;
    }

    @Override
    public LogBase describePrefix(long index) {
        LogPosition position = new LogPosition(getTerm(index), index);
        for (int candidate = (int) index; candidate > 0; candidate--) {
            if (entries.get(candidate - 1).configuration() != null) {
                return new LogBase(position, entries.get(candidate - 1).configuration(), candidate);
            }
        }
        return new LogBase(position, GroupConfiguration.EMPTY, 0);
    }

    @Override
    public List<LogEntry> getEntries(long firstIndex, long lastIndex, int maxBytes) {
        return List.copyOf(entries.subList((int) firstIndex - 1, (int) lastIndex));
    }

    @Override
    public void append(long index, LogEntry entry) {
        entries.subList((int) index - 1, entries.size()).clear();
        entries.add(entry);
    }

    @Override
    public void reset(LogBase base) {
        throw new UnsupportedOperationException("MemoryLog has no snapshots");
    }

    @Override
    public void runAfterSync(Runnable task) {
        syncTasks.add(task);
    }
}
