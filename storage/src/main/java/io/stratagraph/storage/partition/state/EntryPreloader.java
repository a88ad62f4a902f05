package io.stratagraph.storage.partition.state;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.split.ImportBatch;
import io.stratagraph.protocol.transaction.TransactionMethods.ResolveRequest;
import io.stratagraph.raft.StateMachine;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.graph.IntentSizes;
import io.stratagraph.storage.graph.LoadedKeys;
import io.stratagraph.storage.graph.TextKeyCache;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads what committed log entries read before they are applied, so that applying never waits for the disk. The loads of all
 * entries of a run overlap. Only the next entry loads many rows or large ones, and only within the {@link ApplyBudget}.
 *
 * <p>A large transaction does not hold the loop: it is decoded on another thread, and most of it is applied here in slices.
 */
public final class EntryPreloader {
    /** Bounds the rows that the entries after the next one hold, and so those that one run of entries rewrites. */
    private static final int MAX_PRELOADED_ROW_COUNT = 256;

    /** Bounds how much earlier entries of a run can add to a row after it was found to be small. */
    private static final int MAX_PRELOADED_BYTES = 64 << 10;

    private static final int LARGE_ENTRY_BYTES = 2 << 20;

    /** A large write or row is held as loaded, as a delta, as the new row and in the history. */
    static final int COPIES_PER_BYTE = 4;

    /** Another loop holds the memory, so there is no event to wait for. */
    static final long RESERVATION_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Slicing first waits for a write-back, which a commit of up to this many slices is not worth. */
    private static final int MAX_UNSLICED_SLICE_COUNT = 4;

    /** An entry whose composite keys may have more than this is applied in slices, and so is no part of a run. */
    private static final int MAX_RUN_REPEATED_BYTES = 8 << 20;

    /** The text that the next entry, and each further one of a run, may split on the loop; see {@link TextKeyCache}. */
    private static final int MAX_NEXT_TEXT_COST = 16 << 10;

    private static final int MAX_LATER_TEXT_COST = 1 << 10;

    private static final class Entry {
        final List<Command> commands;

        /** A superset of what the entry commits. */
        final List<Mutation> mutations = new ArrayList<>();

        long watermark;
        long encodedBytes;
        boolean hasReservedCopies;

        /** See {@link IntentSizes#estimateRepeatedBytes}. It is -1 until {@code keys} are loaded. */
        long repeatedBytes = -1;

        @Nullable
        CompletableFuture<Void> spill;

        /** At least the number of stored rows that {@code mutations} replace. */
        int rowCount;

        @Nullable
        LoadedKeys keys;

        @Nullable
        LoadedKeys largeRows;

        /** Set once the rows of the next entry are loaded. */
        @Nullable
        CompletableFuture<Void> textKeys;

        Entry(List<Command> commands) {
            this.commands = commands;
        }

        void addCommit(PreparedTransaction transaction) {
            encodedBytes += transaction.getRecord().encodedMutations().length;
            addMutations(transaction.getMutations());
        }

        void addMutations(List<Mutation> added) {
            for (Mutation mutation : added) {
                mutations.add(mutation);
                rowCount += mutation.findRewrittenVertex() == null ? 0 : 1;
            }
        }

        boolean isLarge() {
            return rowCount > MAX_PRELOADED_ROW_COUNT
                    || encodedBytes > LARGE_ENTRY_BYTES
                    || repeatedBytes > MAX_RUN_REPEATED_BYTES
                    || (keys != null && keys.getFuture().isDone() && keys.hasLargeRows());
        }
    }

    private final EventLoop loop;
    private final StateWriter writer;
    private final PartitionState state;
    private final GraphStore graph;
    private final ImportedRows importedRows;
    private final Long2ObjectMap<Entry> entriesByIndex = new Long2ObjectOpenHashMap<>();

    /** The prepare records of those entries, which the state does not have yet. */
    private final Long2ObjectMap<PreparedTransaction> unappliedPrepares = new Long2ObjectOpenHashMap<>();

    /** The sums of {@code rowCount} and {@code encodedBytes} over {@link #entriesByIndex}. */
    private int preloadedRowCount;

    private long preloadedBytes;

    /** The sum of the known {@code repeatedBytes}. */
    private long preloadedRepeatedBytes;

    /** The commands of the first entry that is not in {@link #entriesByIndex}, while their mutations are being decoded. */
    private @Nullable CompletableFuture<List<Command>> nextCommands;

    private long nextCommandsIndex;

    public EntryPreloader(EventLoop loop, PartitionState state, StateWriter writer) {
        this.loop = loop;
        this.writer = writer;
        this.state = state;
        this.graph = state.getGraph();
        this.importedRows = new ImportedRows(loop, state, writer);
    }

    /** See {@link StateMachine#prepareToApply}. {@code decoder} is called once per entry. */
    public boolean prepareEntry(long index, Supplier<List<Command>> decoder, Runnable onReady) {
        Entry entry = entriesByIndex.get(index);
        boolean isNext = index <= state.getAppliedIndex() + 1;
        if (state.hasPartialCommit() && !(isNext && applyLeadingSlice(Objects.requireNonNull(entry), onReady))) {
            return false;
        }
        if (entry == null) {
            if (!isNext && (preloadedRowCount >= MAX_PRELOADED_ROW_COUNT || preloadedBytes >= MAX_PRELOADED_BYTES)) {
                return false;
            }
            if (nextCommands == null) {
                nextCommands = decodeLargePrepares(decoder.get());
                nextCommandsIndex = index;
            }
            if (index != nextCommandsIndex
                    || !(isNext ? isDone(nextCommands, onReady) : nextCommands.isDone())
                    || !importedRows.tryApplyAhead(nextCommands.join(), isNext, onReady)) {
                return false;
            }
            entry = createEntry(nextCommands.join());
            nextCommands = null;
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
        if (entry.repeatedBytes < 0
                && (entry.keys == null || entry.keys.getFuture().isDone())) {
            IntentSizes sizes = graph.getIntentSizes();
            entry.repeatedBytes = sizes.estimateRepeatedBytes(1) == 0
                    ? 0
                    : sizes.estimateRepeatedBytes(entry.encodedBytes + measureRows(entry));
            preloadedRepeatedBytes += entry.repeatedBytes;
        }
        if (!hasMemory(entry, isNext, onReady)) {
            return false;
        }
        LoadedKeys keys = entry.keys;
        if (!isNext) {
            return entry.watermark == 0
                    && preloadedRepeatedBytes <= MAX_RUN_REPEATED_BYTES
                    && (keys == null || keys.getFuture().isDone())
                    && !graph.getTextKeys().exceedsApplyCost(entry.mutations, MAX_LATER_TEXT_COST);
        }
        if (!isDone(keys == null ? null : keys.getFuture(), onReady) || !reserveCopies(entry, onReady)) {
            return false;
        }
        if (keys != null && entry.largeRows == null) {
            entry.largeRows = graph.loadLargeRows(keys);
        }
        return isDone(entry.largeRows == null ? null : entry.largeRows.getFuture(), onReady)
                && (entry.watermark == 0
                        || isDone(graph.loadExpiredClaims(Math.max(entry.watermark, state.getLowWatermark())), onReady))
                && isDone(loadTextKeys(entry), onReady)
                && applyLeadingSlice(entry, onReady);
    }

    private CompletableFuture<Void> loadTextKeys(Entry entry) {
        if (entry.textKeys == null) {
            TextKeyCache cache = graph.getTextKeys();
            entry.textKeys = cache.exceedsApplyCost(entry.mutations, MAX_NEXT_TEXT_COST)
                    ? cache.loadKeys(entry.mutations)
                    : CompletableFuture.completedFuture(null);
        }
        return entry.textKeys;
    }

    /** Passes the commands of the prepared entry at {@code index} to {@code applier}, and then releases what it loaded. */
    public void applyEntry(long index, Consumer<List<Command>> applier) {
        Entry entry = Objects.requireNonNull(entriesByIndex.remove(index));
        state.getIntentLog().beginStep();
        applier.accept(entry.commands);
        for (Command command : entry.commands) {
            if (command instanceof Command.Prepare prepare) {
                unappliedPrepares.remove(prepare.transaction().getId());
            }
        }
        release(entry.keys);
        release(entry.largeRows);
        graph.getTextKeys().clearKeys();
        preloadedRowCount -= entry.rowCount;
        preloadedBytes -= entry.encodedBytes;
        preloadedRepeatedBytes -= entry.repeatedBytes;
        state.getApplyShare().endEntry(state.getDirtyBytes());
    }

    /** Keeps the loops of a node from applying more large entries at once than its heap holds. */
    private boolean reserveCopies(Entry entry, Runnable onReady) {
        if (entry.hasReservedCopies || !entry.isLarge()) {
            return true;
        }
        long byteCount = entry.encodedBytes;
        if (entry.keys != null && entry.keys.hasLargeRows()) {
            byteCount += measureRows(entry);
        }
        entry.hasReservedCopies =
                byteCount <= LARGE_ENTRY_BYTES || state.getApplyShare().tryReserveCopies(COPIES_PER_BYTE * byteCount);
        if (!entry.hasReservedCopies) {
            loop.schedule(RESERVATION_RETRY_NANOS, onReady);
        }
        return entry.hasReservedCopies;
    }

    private long measureRows(Entry entry) {
        return entry.mutations.stream()
                .map(Mutation::findRewrittenVertex)
                .filter(Objects::nonNull)
                .distinct()
                .mapToLong(graph::getVertexBytes)
                .sum();
    }

    private boolean hasMemory(Entry entry, boolean isNext, Runnable onReady) {
        return isNext
                ? state.hasPartialCommit() || state.getApplyShare().tryBeginEntry(entry.isLarge(), onReady)
                : !entry.isLarge();
    }

    private CompletableFuture<List<Command>> decodeLargePrepares(List<Command> commands) {
        CompletableFuture<List<Command>> decoded = CompletableFuture.completedFuture(commands);
        for (Command command : commands) {
            if (command instanceof Command.Prepare(PreparedTransaction transaction)
                    && !transaction.isDecoded()
                    && transaction.getRecord().isSlowToDecode()) {
                decoded = decoded.thenCombine(transaction.decodeInBackground(loop), (_, _) -> commands);
            }
        }
        return decoded;
    }

    /** Returns true once at most a slice is left of the first commit of {@code entry}. A leader puts no large commit second. */
    private boolean applyLeadingSlice(Entry entry, Runnable onReady) {
        if (!isDone(entry.spill, onReady)) {
            return false;
        }
        int maxSize = loop.getSliceWorkUnits();
        boolean hasLargeKeys = entry.repeatedBytes > MAX_RUN_REPEATED_BYTES;
        SlicedCommit commit = hasLargeKeys || entry.mutations.size() > MAX_UNSLICED_SLICE_COUNT * maxSize
                ? state.findCommit(entry.commands.getFirst())
                : null;
        int sliceSize = commit == null ? 0 : commit.chooseSliceSize(hasLargeKeys ? 1 : maxSize, maxSize);
        if (commit == null || sliceSize == 0) {
            return true;
        }
        if (state.hasPartialCommit()
                || (writer.getWrittenIndex() == state.getAppliedIndex() && !writer.isCapturePending())) {
            state.applySlice(commit, sliceSize);
            entry.spill = commit.needsSpill() ? writer.spillIntents() : null;
            loop.execute(WorkClass.APPLY, onReady);
        } else {
            // A partial commit is never written, so a Raft snapshot that is opened meanwhile needs this state in the
            // store.
            writer.writeNow().whenComplete((_, _) -> onReady.run());
        }
        return false;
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
            } else if (command instanceof Command.Split(SplitStep step)) {
                ImportBatch.Records records = step.getRecords();
                entry.encodedBytes += records.byteCount();
                records.commits()
                        .forEach(commit -> entry.addMutations(state.getSplit().listRemainingMutations(commit)));
            } else if (command instanceof Command.RaiseWatermark watermark) {
                entry.watermark = Math.max(entry.watermark, watermark.timestamp());
            }
        }
        graph.prefetchUnits(entry.mutations);
        return entry;
    }

    private void addPrepare(Entry entry, PreparedTransaction transaction) {
        if (transaction.getRecord().hasSingleParticipant()) {
            entry.addCommit(transaction);
        } else {
            unappliedPrepares.put(transaction.getId(), transaction);
            if (!transaction.isDecoded() && transaction.getRecord().getMutationCount() <= MAX_PRELOADED_ROW_COUNT) {
                // A leader has loaded the rows already. The loads continue, so the decision usually finds its rows in
                // the cache.
                release(graph.loadForApply(transaction.getMutations()));
            }
        }
    }

    static void release(@Nullable LoadedKeys keys) {
        if (keys != null) {
            keys.close();
        }
    }

    static boolean isDone(@Nullable CompletableFuture<?> load, Runnable onReady) {
        if (load == null || load.isDone()) {
            return true;
        }
        load.whenComplete((_, _) -> onReady.run());
        return false;
    }
}
