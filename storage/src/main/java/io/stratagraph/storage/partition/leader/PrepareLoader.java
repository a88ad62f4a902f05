package io.stratagraph.storage.partition.leader;

import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.SearchCondition;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.graph.GraphStore;
import io.stratagraph.storage.graph.IntentSizes;
import io.stratagraph.storage.graph.LoadedKeys;
import io.stratagraph.storage.partition.lock.AccessSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one prepare, loads the vertices that it writes or assumes, and reserves what holding and applying it costs. A small prepare whose
 * vertices are cached passes within the first call. A large one is decoded on another thread and loaded in slices.
 */
final class PrepareLoader implements AutoCloseable {
    private static final int MAX_SLICE_MUTATION_COUNT = 256;

    /** The intent records of one transaction may have this much on any heap. They take the time of a replica and space on its disk. */
    private static final long MIN_INTENT_LIMIT_BYTES = 256 << 20;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Gets at most one of the two results, and none after the term has ended. */
    interface Listener {
        /** Returns whether the prepare may still wait for the quota. */
        boolean canWait();

        void onLoaded(Contents contents);

        void onRejected(AbortReason reason, String cause);
    }

    /** A decoded {@link PrepareRecord}. */
    record Contents(
            List<ReadCondition> conditions,
            List<SearchCondition> searches,
            List<Mutation> mutations,
            List<AccessSet> accessSets) {
        boolean assumesVertices() {
            return conditions.stream().anyMatch(ReadCondition.AssumedVertex.class::isInstance);
        }

        static Contents decodeRecord(PrepareRecord record) {
            PrepareRecord.Conditions conditions = record.decodeConditions();
            List<Mutation> mutations = record.decodeMutations();
            return new Contents(
                    conditions.reads(),
                    conditions.searches(),
                    mutations,
                    AccessSet.createAll(conditions.reads(), mutations));
        }
    }

    private final LeaderTerm term;
    private final GraphStore graph;
    private final PrepareRecord record;
    private final Listener listener;
    private final WriteQuota.Reservation reservation;
    private final List<LoadedKeys> loadedKeys = new ArrayList<>(0);

    private final RowSizes loadedSizes;

    /** The intent records of the elements measured so far, and those of the largest, which must stay removable and so does not count. */
    private long intentBytes;

    private long largestIntentBytes;

    PrepareLoader(LeaderTerm term, PrepareRecord record, Listener listener) {
        this.term = term;
        this.graph = term.state.getGraph();
        this.loadedSizes = new RowSizes(graph);
        this.record = record;
        this.listener = listener;
        this.reservation = term.quota.openReservation(record.key().id());
    }

    void start() {
        String violation = PrepareRecord.findSizeViolation(record.getByteCount(), record.getMutationCount());
        if (violation != null) {
            listener.onRejected(AbortReason.TOO_LARGE, violation);
            return;
        }
        if (!reserveMemory(WriteQuota.estimateHeldBytes(record))) {
            return;
        }
        CompletableFuture<Contents> decoded = record.isSlowToDecode()
                ? term.context.loop().runInBackground(() -> Contents.decodeRecord(record))
                : Futures.callSafely(() -> CompletableFuture.completedFuture(Contents.decodeRecord(record)));
        runAfter(decoded, () -> loadAssumedRows(decoded.join()));
    }

    /** Measures the vertices again, since they may have grown while the prepare waited, and records the cost of applying it. */
    RowSizes updateApplyCost(Contents contents) {
        RowSizes sizes = new RowSizes(graph);
        sizes.addRows(contents.mutations);
        reservation.setApplyBytes(WriteQuota.estimateHeldBytes(record)
                + sizes.getRewriteBytes()
                + graph.getIntentSizes().estimateRepeatedBytes(getSourceBytes(sizes)));
        return sizes;
    }

    /** Releases the loaded vertices. */
    @Override
    public void close() {
        loadedKeys.forEach(LoadedKeys::close);
        loadedKeys.clear();
    }

    private void loadAssumedRows(Contents contents) {
        LoadedKeys rows = graph.loadAssumedRows(contents.conditions);
        runAfterLoad(rows, () -> {
            if (rows == null || reserveMemory(RowSizes.measureAssumedRows(graph, contents.conditions))) {
                loadSlice(contents, 0);
            }
        });
    }

    private void loadSlice(Contents contents, int startIndex) {
        int mutationCount = contents.mutations.size();
        int endIndex = Math.min(mutationCount, startIndex + MAX_SLICE_MUTATION_COUNT);
        List<Mutation> slice = contents.mutations.subList(startIndex, endIndex);
        runAfterLoad(graph.loadRows(slice, Integer.MAX_VALUE), () -> {
            if (!measureRows(slice)) {
                return;
            }
            if (endIndex == mutationCount) {
                reserveApply(contents);
            } else {
                term.context.loop().execute(WorkClass.COMMIT, () -> runInTerm(() -> loadSlice(contents, endIndex)));
            }
        });
    }

    /** Returns false after rejecting the prepare. */
    private boolean measureRows(List<Mutation> slice) {
        long previousBytes = loadedSizes.getLoadedBytes();
        loadedSizes.addRows(slice);
        if (loadedSizes.getLimitedBytes() > term.quota.getMaxRewriteBytes()) {
            listener.onRejected(
                    AbortReason.TOO_LARGE,
                    "cannot change vertices with more than maxRewriteBytes=%d of stored properties in one transaction; split it"
                            .formatted(term.quota.getMaxRewriteBytes()));
            return false;
        }
        return loadedKeys.isEmpty() || reserveMemory(loadedSizes.getLoadedBytes() - previousBytes);
    }

    /** Returns false after rejecting the prepare. */
    private boolean reserveMemory(long byteCount) {
        long heldBytes = reservation.getHeldBytes() + byteCount;
        if (heldBytes > term.quota.getMaxHeldBytes()) {
            listener.onRejected(
                    AbortReason.TOO_LARGE,
                    "needs memoryBytes=%d for the transaction, above maxMemoryBytes=%d; split it"
                            .formatted(heldBytes, term.quota.getMaxHeldBytes()));
            return false;
        }
        long nodeBytes = reservation.recordDemand(heldBytes);
        if (reservation.tryReserveMemory(byteCount)) {
            return true;
        }
        if (nodeBytes > term.quota.getMaxNodeBytes()) {
            listener.onRejected(
                    AbortReason.TOO_LARGE,
                    "and the other partitions of its node need memoryBytes=%d or more for the transaction, above maxMemoryBytes=%d; split it, or give storage nodes a larger heap"
                            .formatted(nodeBytes, term.quota.getMaxNodeBytes()));
        } else {
            listener.onRejected(AbortReason.OVERLOADED, "has no free memory for memoryBytes=" + heldBytes);
        }
        return false;
    }

    private void reserveApply(Contents contents) {
        if (reservation.tryReserveApply(record.encodedMutations().length, loadedSizes.getRewriteBytes())) {
            runAfterLoad(
                    loadedSizes.mayExceedVertexLimit(record) && loadedSizes.hasUnloadedRow()
                            ? graph.loadRows(contents.mutations, WriteQuota.MAX_VERTEX_BYTES)
                            : null,
                    () -> checkIntentBytes(contents));
        } else if (listener.canWait()) {
            term.context.loop().schedule(RETRY_DELAY_NANOS, () -> runInTerm(() -> reserveApply(contents)));
        } else {
            listener.onRejected(AbortReason.OVERLOADED, "has too many bytes of writes to apply");
        }
    }

    private long getSourceBytes(RowSizes sizes) {
        return record.encodedMutations().length + sizes.getRewriteBytes();
    }

    private long getMaxIntentBytes() {
        return Math.max(MIN_INTENT_LIMIT_BYTES, term.quota.getMaxHeldBytes());
    }

    private void checkIntentBytes(Contents contents) {
        if (graph.getIntentSizes().mayExceed(contents.mutations, getSourceBytes(loadedSizes), getMaxIntentBytes())) {
            loadIntentSlice(contents, 0);
        } else {
            listener.onLoaded(contents);
        }
    }

    /** Holds the large rows of only one slice in full. */
    private void loadIntentSlice(Contents contents, int startIndex) {
        List<Mutation> mutations = contents.mutations;
        int endIndex = startIndex;
        while (endIndex < Math.min(mutations.size(), startIndex + MAX_SLICE_MUTATION_COUNT)) {
            endIndex = IntentSizes.findElementEnd(mutations, endIndex);
        }
        List<Mutation> slice = mutations.subList(startIndex, endIndex);
        LoadedKeys rows = graph.loadRows(slice, Integer.MAX_VALUE);
        runAfterLoad(rows, () -> {
            LoadedKeys largeRows = rows == null ? null : graph.loadLargeRows(rows);
            runAfterLoad(largeRows, () -> {
                measureIntents(slice);
                if (largeRows != null) {
                    loadedKeys.removeLast().close();
                }
                finishIntentSlice(contents, startIndex + slice.size());
            });
        });
    }

    private void measureIntents(List<Mutation> slice) {
        for (int index = 0; index < slice.size(); ) {
            int endIndex = IntentSizes.findElementEnd(slice, index);
            long byteCount = graph.getIntentSizes().measureElement(slice.subList(index, endIndex));
            intentBytes += byteCount;
            largestIntentBytes = Math.max(largestIntentBytes, byteCount);
            index = endIndex;
        }
    }

    private void finishIntentSlice(Contents contents, int endIndex) {
        if (intentBytes - largestIntentBytes > getMaxIntentBytes()) {
            listener.onRejected(
                    AbortReason.TOO_LARGE,
                    "cannot add and remove index keys of more than maxIndexKeyBytes=%d in one transaction; split it. Each composite index repeats all of its components"
                            .formatted(getMaxIntentBytes()));
        } else if (endIndex == contents.mutations.size()) {
            listener.onLoaded(contents);
        } else {
            term.context.loop().execute(WorkClass.COMMIT, () -> runInTerm(() -> loadIntentSlice(contents, endIndex)));
        }
    }

    private void runAfterLoad(@Nullable LoadedKeys keys, Runnable step) {
        if (keys == null) {
            step.run();
        } else {
            loadedKeys.add(keys);
            runAfter(keys.getFuture(), step);
        }
    }

    /** Runs {@code step} outside the callbacks of {@code future}, which would swallow its exceptions. */
    private void runAfter(CompletableFuture<?> future, Runnable step) {
        if (!future.isDone()) {
            future.whenComplete((_, _) -> term.context.loop().execute(() -> runInTerm(() -> runAfter(future, step))));
        } else if (future.isCompletedExceptionally()) {
            listener.onRejected(AbortReason.UNAVAILABLE, "cannot load the prepare: " + future.exceptionNow());
        } else {
            step.run();
        }
    }

    private void runInTerm(Runnable step) {
        if (!term.isEnded()) {
            step.run();
        }
    }
}
