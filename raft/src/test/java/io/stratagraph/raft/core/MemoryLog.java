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
    private boolean isSyncStalled;

    MemoryLog copy() {
        MemoryLog copy = new MemoryLog();
        copy.entries.addAll(entries);
        copy.hardState = hardState;
        return copy;
    }

    /** While {@code isStalled}, the tasks of {@link #runAfterSync} wait. */
    void setSyncStalled(boolean isStalled) {
        isSyncStalled = isStalled;
    }

    void runSyncTasks() {
        while (!isSyncStalled && !syncTasks.isEmpty()) {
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
        GroupConfiguration configuration = GroupConfiguration.EMPTY;
        long configurationIndex = 0;
        IncarnationTable incarnations = IncarnationTable.EMPTY;
        for (int current = 1; current <= index; current++) {
            LogEntry entry = entries.get(current - 1);
            if (entry.configuration() != null) {
                configuration = entry.configuration();
                configurationIndex = current;
            }
            if (entry.activation() != null) {
                incarnations = incarnations.withActivation(current, entry.activation());
            }
        }
        return new LogBase(position, configuration, configurationIndex, incarnations);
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
        if (base.getIndex() > 0) {
            throw new UnsupportedOperationException("MemoryLog has no snapshots");
        }
        entries.clear();
    }

    @Override
    public void runAfterSync(Runnable task) {
        syncTasks.add(task);
    }
}
