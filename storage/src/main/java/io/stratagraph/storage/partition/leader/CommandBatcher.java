package io.stratagraph.storage.partition.leader;

import io.stratagraph.raft.RaftGroup;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.storage.partition.state.Command;
import io.stratagraph.storage.partition.state.PartitionContext;
import io.stratagraph.storage.partition.state.PartitionMetrics;
import io.stratagraph.storage.partition.state.PreparedTransaction;
import io.stratagraph.storage.partition.state.SplitStep;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Packs a leader's commands into log entries, in order. The commands that Raft replicates together share an entry, and commands
 * that nobody waits for are held briefly for the next one. No command is proposed outside the term that produced it.
 */
final class CommandBatcher {
    /** Reads and prepares that need a held command expedite it, so the delay only saves syncs; see journal/decisions/decided-commits.md. */
    private static final long HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
    /** Other prepares may be waiting for the {@link WriteQuota} of larger commits. */
    private static final int MAX_HELD_APPLY_BYTES = 32 << 10;

    private static final int MAX_ENTRY_BYTES = 1 << 20;
    private static final int COMMAND_OVERHEAD_BYTES = 48;

    private static final class Entry {
        final List<Command> commands = new ArrayList<>();
        int byteCount;

        /** What its commits write, with the rows that they rewrite. At most {@link #MAX_ENTRY_BYTES}, unless it has one command. */
        long applyBytes;

        long index;
        long proposalNanos;
    }

    private final EventLoop loop;
    private final RaftGroup group;
    private final LongUnaryOperator applyCosts;
    private final PartitionMetrics metrics;
    private final Deque<Entry> unproposed = new ArrayDeque<>();
    private final Long2ObjectMap<Entry> unapplied = new Long2ObjectOpenHashMap<>();
    /** When the oldest command of {@link #unproposed} is due. */
    private long dueNanos;

    private long applyLagNanos;

    /** Since when every applied entry was followed by an applicable one. */
    private long backlogStartNanos;

    private boolean hasApplyBacklog;
    private boolean isFlushScheduled;
    private boolean isTimerScheduled;
    private boolean isRetryScheduled;
    private boolean isClosed;

    /** {@code applyCosts} gives the bytes that committing a transaction writes, by its id. */
    CommandBatcher(PartitionContext context, RaftGroup group, LongUnaryOperator applyCosts) {
        this.applyCosts = applyCosts;
        this.loop = context.loop();
        this.group = group;
        this.metrics = context.metrics();
    }

    /** Proposes {@code command} in time for Raft's next sync or append. */
    void append(Command command) {
        enqueue(command);
        expedite();
    }

    /** Proposes {@code command} with the next entry, or after {@link #HOLD_NANOS}. */
    void appendLazily(Command command) {
        if (unproposed.isEmpty()) {
            dueNanos = loop.getNanos() + HOLD_NANOS;
        }
        enqueue(command);
        if (unproposed.size() > 1 || unproposed.getFirst().applyBytes > MAX_HELD_APPLY_BYTES) {
            expedite();
        } else {
            scheduleTimer(HOLD_NANOS);
        }
    }

    /** Proposes the held commands in time for Raft's next sync or append. */
    void expedite() {
        if (!isFlushScheduled && !unproposed.isEmpty()) {
            isFlushScheduled = true;
            group.runBeforeReplication(() -> {
                isFlushScheduled = false;
                flush();
            });
        }
    }

    /** Returns the commands of the entry at {@code index}, which is being applied, if it was proposed here. */
    @Nullable
    List<Command> takeProposed(long index) {
        Entry entry = unapplied.remove(index);
        if (entry == null) {
            return null;
        }
        Entry newest = unapplied.get(group.getApplicableIndex());
        if (!hasApplyBacklog) {
            backlogStartNanos = loop.getNanos();
        }
        hasApplyBacklog = newest != null;
        applyLagNanos = newest == null
                ? 0
                : Math.min(newest.proposalNanos - entry.proposalNanos, loop.getNanos() - backlogStartNanos);
        return entry.commands;
    }

    /**
     * Returns by how much the proposal of the last applied entry preceded that of the newest one that could be applied then, but at most
     * the age of that backlog: one slow sync makes many entries applicable at once.
     */
    long getApplyLagNanos() {
        return applyLagNanos;
    }

    /** Like {@link #takeProposed}, for an entry that is applied later. */
    @Nullable
    List<Command> findProposed(long index) {
        Entry entry = unapplied.get(index);
        return entry == null ? null : entry.commands;
    }

    void close() {
        isClosed = true;
    }

    private void enqueue(Command command) {
        long applyBytes = getApplyBytes(command);
        if (unproposed.isEmpty()
                || unproposed.getLast().byteCount >= MAX_ENTRY_BYTES
                || unproposed.getLast().applyBytes + applyBytes > MAX_ENTRY_BYTES) {
            unproposed.addLast(new Entry());
        }
        int byteCount = COMMAND_OVERHEAD_BYTES
                + (command instanceof Command.Prepare prepare
                        ? prepare.transaction().getRecord().getByteCount()
                        : 0);
        Entry entry = unproposed.getLast();
        entry.commands.add(command);
        entry.byteCount += byteCount;
        entry.applyBytes += applyBytes;
    }

    private long getApplyBytes(Command command) {
        return switch (command) {
            case Command.Prepare(PreparedTransaction transaction)
            when transaction.getRecord().hasSingleParticipant() -> applyCosts.applyAsLong(transaction.getId());
            case Command.Resolve resolve -> applyCosts.applyAsLong(resolve.transactionId());
            case Command.Split(SplitStep step) when !step.getRecords().commits().isEmpty() -> MAX_ENTRY_BYTES;
            default -> 0;
        };
    }

    private void scheduleTimer(long delayNanos) {
        if (!isTimerScheduled && !isFlushScheduled) {
            isTimerScheduled = true;
            loop.schedule(delayNanos, this::flushIfDue);
        }
    }

    /** The commands that started the timer have usually left with a prepare, and later ones get their whole time. */
    private void flushIfDue() {
        isTimerScheduled = false;
        long remainingNanos = dueNanos - loop.getNanos();
        if (remainingNanos > 0 && !unproposed.isEmpty()) {
            scheduleTimer(remainingNanos);
        } else {
            expedite();
        }
    }

    private void scheduleRetry() {
        if (!isRetryScheduled) {
            isRetryScheduled = true;
            loop.schedule(RETRY_DELAY_NANOS, () -> {
                isRetryScheduled = false;
                expedite();
            });
        }
    }

    private void flush() {
        while (!isClosed && !unproposed.isEmpty()) {
            Entry entry = unproposed.getFirst();
            entry.index = group.propose(Command.Entries.encode(entry.commands, entry.byteCount));
            if (entry.index == RaftGroup.NOT_APPENDED) {
                scheduleRetry();
                return;
            }
            entry.proposalNanos = loop.getNanos();
            unapplied.put(entry.index, unproposed.removeFirst());
            metrics.logEntries.increment();
        }
    }
}
