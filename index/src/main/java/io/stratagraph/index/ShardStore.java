package io.stratagraph.index;

import io.stratagraph.model.SlotTable;
import io.stratagraph.protocol.cluster.ShardPlacement;
import io.stratagraph.protocol.index.HistoryMethods.Mark;
import io.stratagraph.protocol.index.KeyRange;
import io.stratagraph.runtime.KeyValueStore;
import io.stratagraph.runtime.NodeRuntime;
import io.stratagraph.runtime.WriteBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one shard replica, and the write-back of their changes.
 *
 * <p>Invariant: the store always holds a {@link Checkpoint} together with exactly the postings that it describes,
 * because one atomic batch carries discarded ranges, changed postings and the checkpoint, and one batch is written at
 * a time.
 */
final class ShardStore {
    private static final int CACHE_BYTES_PER_CHANGE = 1024;
    private static final int MIN_WRITE_BACK_COUNT = 4096;
    private static final int MAX_WRITE_BACK_COUNT = 131_072;
    private static final int CACHE_BYTES_PER_RETIRED_BYTE = 16;

    /** Larger postings count as several changes, so that the limits bound the buffer in bytes too. */
    private static final int POSTING_BYTES_PER_CHANGE = 64;

    /**
     * This and {@link #MAX_FLUSH_INTERVAL_NANOS} bound the records that storage retains and a restart applies again. Every
     * few flushes make the store rewrite a whole level, however small they are; see journal/decisions/search-and-request-costs.md.
     */
    private static final long FLUSH_RECORD_COUNT = 1_000_000;

    private static final long MAX_FLUSH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final NodeRuntime runtime;
    private final KeyValueStore store;
    private final int shardId;
    private final Supplier<Map<Integer, Checkpoint.Position>> positionsSupplier;
    private final long writeBackCount;
    private final long maxRetiredBytes;
    private final Map<Integer, IndexPostings> indexes = new TreeMap<>();
    private final List<KeyRange> discardedRanges = new ArrayList<>();
    private final Map<Integer, Mark> marks = new TreeMap<>();

    /** The checkpoint of the last completed batch. */
    private Checkpoint writtenCheckpoint;

    private Checkpoint durableCheckpoint;
    private @Nullable CompletableFuture<Void> runningWriteBack;
    private @Nullable CompletableFuture<Void> queuedWriteBack;
    private boolean hasUnflushedDiscard;
    private long lastFlushNanos;
    private long recordCountAtFlushCheck;
    private boolean closed;

    /** Opens the shard; {@code positionsSupplier} returns the positions that the applied records have reached. */
    ShardStore(
            NodeRuntime runtime,
            KeyValueStore store,
            int shardId,
            long cacheBytes,
            Supplier<Map<Integer, Checkpoint.Position>> positionsSupplier) {
        this.runtime = runtime;
        this.store = store;
        this.shardId = shardId;
        this.positionsSupplier = positionsSupplier;
        this.writeBackCount =
                Math.clamp(cacheBytes / CACHE_BYTES_PER_CHANGE, MIN_WRITE_BACK_COUNT, MAX_WRITE_BACK_COUNT);
        this.maxRetiredBytes = cacheBytes / CACHE_BYTES_PER_RETIRED_BYTE;
        byte[] stored = store.get(StoreKeys.getCheckpointKey(shardId));
        this.writtenCheckpoint = stored == null ? Checkpoint.EMPTY : Checkpoint.CODEC.fromBytes(stored);
        // A shard that is opened again in the same process reads a checkpoint that may not be on the disk yet.
        this.durableCheckpoint = Checkpoint.EMPTY;
        if (stored != null) {
            flushCheckpoint(writtenCheckpoint);
        }
        byte[] storedMarks = store.get(StoreKeys.getMarksKey(shardId));
        if (storedMarks != null) {
            marks.putAll(LogMarks.CODEC.fromBytes(storedMarks).marks());
        }
        this.lastFlushNanos = runtime.getLoop().getNanos();
        for (Checkpoint.Index state : writtenCheckpoint.indexes()) {
            indexes.put(state.id(), new IndexPostings(shardId, state, maxRetiredBytes));
        }
    }

    /** Removes everything that {@code store} holds for a shard that is not open. */
    static void deleteShard(KeyValueStore store, int shardId) {
        KeyRange postings = StoreKeys.getShardRange(shardId);
        store.write(new WriteBatch()
                .deleteRange(postings.from(), postings.to())
                .delete(StoreKeys.getMarksKey(shardId))
                .delete(StoreKeys.getCheckpointKey(shardId)));
    }

    /** Deletes what is stored under the id of {@code shard} for other slots: the id of an abandoned build is used again. */
    static void deleteIfForeign(KeyValueStore store, ShardPlacement shard, SlotTable slots) {
        byte[] stored = store.get(StoreKeys.getCheckpointKey(shard.id()));
        if (stored != null
                && !shard.canContinueFrom(
                        Checkpoint.CODEC.fromBytes(stored).positions().keySet(), slots)) {
            deleteShard(store, shard.id());
        }
    }

    /** Returns the positions of the checkpoint that {@code store} holds for a shard. */
    static Map<Integer, Checkpoint.Position> readPositions(KeyValueStore store, int shardId) {
        byte[] stored = store.get(StoreKeys.getCheckpointKey(shardId));
        return stored == null ? Map.of() : Checkpoint.CODEC.fromBytes(stored).positions();
    }

    @Nullable
    Mark findMark(int partitionId) {
        return marks.get(partitionId);
    }

    /** Replaces the mark of a partition, or removes it if {@code mark} is null. */
    void setMark(int partitionId, @Nullable Mark mark) {
        marks.compute(partitionId, (_, _) -> mark);
    }

    int getShardId() {
        return shardId;
    }

    KeyValueStore getKeyValueStore() {
        return store;
    }

    @Nullable
    IndexPostings findIndex(int indexId) {
        return indexes.get(indexId);
    }

    Collection<IndexPostings> getIndexes() {
        return indexes.values();
    }

    List<Integer> getBuiltIndexIds() {
        return indexes.values().stream()
                .filter(IndexPostings::isBuilt)
                .map(IndexPostings::getId)
                .toList();
    }

    /** Replaces the index by an empty, unbuilt one. Its old postings leave the store with the next write-back. */
    IndexPostings resetIndex(int indexId) {
        discardIndex(indexId);
        IndexPostings index = new IndexPostings(shardId, new Checkpoint.Index(indexId, false, 0), maxRetiredBytes);
        indexes.put(indexId, index);
        return index;
    }

    void discardIndex(int indexId) {
        IndexPostings index = indexes.remove(indexId);
        if (index != null) {
            discardedRanges.add(KeyRange.ofPrefix(index.getPrefix()));
            hasUnflushedDiscard = true;
        }
    }

    /** Returns the position from which a restart would continue at the latest. */
    long getDurablePosition(int partitionId) {
        Checkpoint.Position position = durableCheckpoint.positions().get(partitionId);
        return position == null ? 0 : position.value();
    }

    /** Returns the partitions whose logs the stored postings follow; none for an empty shard. */
    List<Integer> listStoredPartitions() {
        return List.copyOf(writtenCheckpoint.positions().keySet());
    }

    /** Returns the position of the stored postings; that of an empty shard is the start of {@code currentEpoch}. */
    Checkpoint.Position getStoredPosition(int partitionId, long currentEpoch) {
        return writtenCheckpoint.positions().getOrDefault(partitionId, new Checkpoint.Position(currentEpoch, 0));
    }

    /** Returns true while so many changes wait for the store that no more records should be requested. */
    boolean isBufferFull() {
        return countRecentChanges() >= 2 * writeBackCount;
    }

    void writeBackIfDue() {
        if (countRecentChanges() >= writeBackCount) {
            writeBack();
        }
    }

    /** Completes when the store has every change made before this call. Its dependents run before the next batch. */
    CompletableFuture<Void> writeBack() {
        if (runningWriteBack == null) {
            return startWriteBack(new CompletableFuture<>());
        }
        if (queuedWriteBack == null) {
            queuedWriteBack = new CompletableFuture<>();
        }
        return queuedWriteBack;
    }

    /**
     * Flushes if many records or old ones are not durable, or if none has been applied since the previous call. It also
     * flushes once an index is discarded, so that a crash does not bring back the postings that a repair has removed.
     */
    void flushIfDue() {
        long recordCount = sumPositions(positionsSupplier.get());
        if (hasUnflushedDiscard
                || recordCount == recordCountAtFlushCheck
                || recordCount - sumPositions(durableCheckpoint.positions()) >= FLUSH_RECORD_COUNT
                || runtime.getLoop().getNanos() - lastFlushNanos >= MAX_FLUSH_INTERVAL_NANOS) {
            flush();
        }
        recordCountAtFlushCheck = recordCount;
    }

    /** Makes every change made before this call durable. */
    void flush() {
        hasUnflushedDiscard = false;
        lastFlushNanos = runtime.getLoop().getNanos();
        writeBack().thenRun(() -> {
            if (!writtenCheckpoint.equals(durableCheckpoint)) {
                flushCheckpoint(writtenCheckpoint);
            }
        });
    }

    private void flushCheckpoint(Checkpoint checkpoint) {
        store.flush().thenRun(() -> durableCheckpoint = checkpoint);
    }

    /** Starts no further batch, and completes once none is being written. */
    CompletableFuture<Void> close() {
        closed = true;
        return runningWriteBack == null ? CompletableFuture.completedFuture(null) : runningWriteBack;
    }

    private static long sumPositions(Map<Integer, Checkpoint.Position> positions) {
        return positions.values().stream().mapToLong(Checkpoint.Position::value).sum();
    }

    private long countRecentChanges() {
        long count = 0;
        for (IndexPostings index : indexes.values()) {
            count += Math.max(index.getRecentChangeCount(), index.getRecentByteCount() / POSTING_BYTES_PER_CHANGE);
        }
        return count;
    }

    private CompletableFuture<Void> startWriteBack(CompletableFuture<Void> result) {
        if (closed) {
            return result;
        }
        List<IndexPostings> frozen = List.copyOf(indexes.values());
        Checkpoint checkpoint = new Checkpoint(
                positionsSupplier.get(),
                frozen.stream().map(IndexPostings::createCheckpoint).toList());
        if (checkpoint.equals(writtenCheckpoint) && discardedRanges.isEmpty() && countRecentChanges() == 0) {
            result.complete(null);
            return result;
        }
        WriteBatch batch = new WriteBatch();
        discardedRanges.forEach(range -> batch.deleteRange(range.from(), range.to()));
        discardedRanges.clear();
        batch.put(StoreKeys.getCheckpointKey(shardId), Checkpoint.CODEC.toBytes(checkpoint));
        if (marks.isEmpty()) {
            batch.delete(StoreKeys.getMarksKey(shardId));
        } else {
            batch.put(StoreKeys.getMarksKey(shardId), LogMarks.CODEC.toBytes(new LogMarks(marks)));
        }
        List<Consumer<WriteBatch>> changeWriters =
                frozen.stream().map(IndexPostings::freezeChanges).toList();
        runningWriteBack = result;
        runtime.getLoop()
                .runInBackground(() -> {
                    changeWriters.forEach(writer -> writer.accept(batch));
                    store.write(batch);
                    return checkpoint;
                })
                .whenComplete((written, error) -> {
                    if (error == null) {
                        frozen.forEach(IndexPostings::releaseFrozenChanges);
                        finishWriteBack(written, result);
                    } else if (!closed) {
                        runtime.failNode("Cannot write the postings of index shard=" + shardId, error);
                    }
                });
        return result;
    }

    private void finishWriteBack(Checkpoint checkpoint, CompletableFuture<Void> result) {
        writtenCheckpoint = checkpoint;
        result.complete(null);
        runningWriteBack = null;
        CompletableFuture<Void> queued = queuedWriteBack;
        queuedWriteBack = null;
        if (queued != null) {
            startWriteBack(queued);
        }
    }
}
