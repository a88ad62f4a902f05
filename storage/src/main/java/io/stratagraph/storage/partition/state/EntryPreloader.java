package io.stratagraph.storage.partition.state;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.graph.LoadedKeys;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads what committed log entries read before they are applied, so that applying never waits for the disk. The loads of all
 * entries of a run overlap. Only the next entry loads many rows or large ones, and only within the {@link ApplyBudget}.
 */
public final class EntryPreloader {
    /** Bounds the rows that the entries after the next one hold, and so those that one run of entries rewrites. */
    private static final int MAX_PRELOADED_ROW_COUNT = 256;

    /** Bounds how much earlier entries of a run can add to a row after it was found to be small. */
    private static final int MAX_PRELOADED_BYTES = 64 << 10;

    private static final int LARGE_ENTRY_BYTES = 2 << 20;

    private static final class Entry {
        final List<Command> commands;

        /** A superset of what the entry commits. */
        final List<Mutation> mutations = new ArrayList<>();

        long watermark;
        long encodedBytes;

        /** At least the number of stored rows that {@code mutations} replace. */
        int rowCount;

        @Nullable
        LoadedKeys keys;

        @Nullable
        LoadedKeys largeRows;

        Entry(List<Command> commands) {
            this.commands = commands;
        }

        void addCommit(PreparedTransaction transaction) {
            encodedBytes += transaction.getRecord().encodedMutations().length;
            for (Mutation mutation : transaction.getMutations()) {
                mutations.add(mutation);
                rowCount += mutation.findRewrittenVertex() == null ? 0 : 1;
            }
        }

        boolean isLarge() {
            return rowCount > MAX_PRELOADED_ROW_COUNT
                    || encodedBytes > LARGE_ENTRY_BYTES
                    || (keys != null && keys.getFuture().isDone() && keys.hasLargeRows());
        }
    }

    private final PartitionState state;
    private final GraphStore graph;
    private final Long2ObjectMap<Entry> entriesByIndex = new Long2ObjectOpenHashMap<>();

    /** The prepare records of those entries, which the state does not have yet. */
    private final Long2ObjectMap<PreparedTransaction> unappliedPrepares = new Long2ObjectOpenHashMap<>();

    /** The sums of {@code rowCount} and {@code encodedBytes} over {@link #entriesByIndex}. */
    private int preloadedRowCount;

 private long preloadedBytes;

    public EntryPreloader(PartitionState state) {
        this.state = state;
        this.graph = state.getGraph();
    }

    /** See {@link StateMachine#prepareToApply}. {@code decoder} is called once per entry. */
    public boolean prepareEntry(long index, Supplier<List<Command>> decoder, Runnable onReady) {
        Entry entry = entriesByIndex.get(index);
        boolean isNext = index <= state.getAppliedIndex() + 1;
        if (entry == null) {
            if (!isNext && (preloadedRowCount >= MAX_PRELOADED_ROW_COUNT || preloadedBytes >= MAX_PRELOADED_BYTES)) {
                return false;
            }
            entry = createEntry(decoder.get());
            entriesByIndex.put(index, entry);
            preloadedRowCount += entry.rowCount;
 preloadedBytes += entry.encodedBytes;
        }
        if (entry.keys == null) {
            if (!hasMemory(entry, isNext, onReady)) {
                return false;
            }
            entry.keys = graph.loadForApply(entry.mutations);
        }
        if (!hasMemory(entry, isNext, onReady)) {
            return false;
        }
        LoadedKeys keys = entry.keys;
        if (!isNext) {
            return entry.watermark == 0 && (keys == null || keys.getFuture().isDone());
        }
        if (keys != null && keys.getFuture().isDone() && entry.largeRows == null) {
            entry.largeRows = graph.loadLargeRows(keys);
        }
        return isDone(keys == null ? null : keys.getFuture(), onReady)
                && isDone(entry.largeRows == null ? null : entry.largeRows.getFuture(), onReady)
                && (entry.watermark == 0
                        || isDone(
                                graph.loadExpiredClaims(Math.max(entry.watermark, state.getLowWatermark())), onReady));
    }

    /** Passes the commands of the prepared entry at {@code index} to {@code applier}, and then releases what it loaded. */
    public void applyEntry(long index, Consumer<List<Command>> applier) {
        Entry entry = Objects.requireNonNull(entriesByIndex.remove(index));
        applier.accept(entry.commands);
        for (Command command : entry.commands) {
            if (command instanceof Command.Prepare prepare) {
                unappliedPrepares.remove(prepare.transaction().getId());
            }
        }
        release(entry.keys);
        release(entry.largeRows);
        preloadedRowCount -= entry.rowCount;
 preloadedBytes -= entry.encodedBytes;
        state.getApplyShare().endEntry(graph.getDirtyBytes());
    }

    private boolean hasMemory(Entry entry, boolean isNext, Runnable onReady) {
        return isNext ? state.getApplyShare().tryBeginEntry(entry.isLarge(), onReady) : !entry.isLarge();
    }

    private Entry createEntry(List<Command> commands) {
        Entry entry = new Entry(commands);
        for (Command command : commands) {
            if (command instanceof Command.Prepare(PreparedTransaction transaction)) {
                addPrepare(entry, transaction);
            } else if (command instanceof Command.Resolve resolve
                    && resolve.commitTimestamp() != ResolveRequest.ABORTED) {
                PreparedTransaction transaction = state.findPrepared(resolve.transactionId());
                if (transaction == null) {
                    transaction = unappliedPrepares.get(resolve.transactionId());
                }
                if (transaction != null) {
                    entry.addCommit(transaction);
                }
            } else if (command instanceof Command.RaiseWatermark watermark) {
                entry.watermark = Math.max(entry.watermark, watermark.timestamp());
            }
        }
        return entry;
    }

    private void addPrepare(Entry entry, PreparedTransaction transaction) {
        if (transaction.getRecord().hasSingleParticipant()) {
            entry.addCommit(transaction);
        } else {
            unappliedPrepares.put(transaction.getId(), transaction);
            if (transaction.getRecord().getMutationCount() <= MAX_PRELOADED_ROW_COUNT) {
                // The loads continue, so the decision usually finds its rows in the cache.
                release(graph.loadForApply(transaction.getMutations()));
            }
        }
    }

    private static void release(@Nullable LoadedKeys keys) {
        if (keys != null) {
            keys.close();
        }
    }

    private static boolean isDone(@Nullable CompletableFuture<Void> load, Runnable onReady) {
        if (load == null || load.isDone()) {
            return true;
        }
        load.whenComplete((_, _) -> onReady.run());
        return false;
    }
}
