package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import io.stratagraph.storage.format.KeySpace;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read of keys that needs the disk or more than one slice of the loop. It evaluates a window of keys at a time, starts all
 * their loads and scans together, and evaluates the keys without a result again when those have finished. It ends early once its output is {@linkplain ReadResult.KeyResults#FULL_BYTES full}.
 */
final class PendingRead {
    /** Bounds the memory of the loaded units, which are at most tens of kilobytes each. */
    private static final int WINDOW_KEY_COUNT = 256;

    /** Rows are scanned one at a time instead, since one of them can fill the output. */
    private static final int MAX_CONCURRENT_SCAN_COUNT = 8;

    private final EventLoop loop;
    private final VersionedStore store;
    private final KeyReader reader;
    private final ProbedUnits units;
    private final long timestamp;
    private final RequestContext context;

    /** The reads of several requests share {@link #context}, and must not fail for the memory of this one. */
    private final RequestContext memory;

    private final LoadedKeys loadedKeys;
    private final ReadProgress progress = new ReadProgress();
    private final CompletableFuture<ReadResult.KeyResults> future = new CompletableFuture<>();

    /** Has the results of the keys below {@link #nextKey}. */
    private final ByteWriter output = new ByteWriter();

    /** The results of later keys, at their number modulo the length. */
    private final byte[] @Nullable [] earlyResults;

    /** {@code nextKey <= windowEnd <= nextKey + earlyResults.length}. */
    private int nextKey;

    private int windowEnd;
    private int scanCount;

    /** The scans, and the set of loads, that must finish before the next slice. */
    private int awaitedCount;

    private long unreservedBytes;

    private PendingRead(
            EventLoop loop,
            VersionedStore store,
            KeyReader reader,
            ProbedUnits units,
            long timestamp,
            RequestContext context) {
        this.loop = loop;
        this.store = store;
        this.reader = reader;
        this.units = units;
        this.timestamp = timestamp;
        this.context = context;
        this.memory = context.createSibling();
        this.loadedKeys = store.createLoadedKeys();
        this.earlyResults = new byte[Math.min(WINDOW_KEY_COUNT, units.getKeyCount())][];
    }

    /** Reads all keys of {@code units}, which must not be probed. The first slice runs within this call. */
    static CompletableFuture<ReadResult.KeyResults> start(
            EventLoop loop,
            VersionedStore store,
            KeyReader reader,
            ProbedUnits units,
            long timestamp,
            RequestContext context) {
        PendingRead read = new PendingRead(loop, store, reader, units, timestamp, context);
        // An evicted read frees its results at once, and not when its next slice has its turn.
        read.memory.addCancelListener(() -> read.fail(Objects.requireNonNull(read.memory.getCancellation())));
        read.runSlice();
        return read.future;
    }

    private void runSlice() {
        if (future.isDone()) {
            return;
        }
        try {
            context.throwIfCancelled();
            store.checkReadable(timestamp);
            evaluateWindow();
            context.recordWork(progress.workUnits);
            memory.reserveMemory(unreservedBytes);
            unreservedBytes = 0;
            if (!isFinished()) {
                startLoads();
            }
        } catch (RuntimeException e) {
            fail(e);
            return;
        }
        if (isFinished()) {
            loadedKeys.close();
            memory.close();
            future.complete(new ReadResult.KeyResults(output.getBuffer(), 0, output.getSize()));
        } else if (awaitedCount == 0) {
            loop.execute(context.getWorkClass(), this::runSlice);
        }
    }

    private boolean isFinished() {
        return nextKey == units.getKeyCount() || output.getSize() >= ReadResult.KeyResults.FULL_BYTES;
    }

    private void evaluateWindow() {
        if (nextKey == windowEnd) {
            loadedKeys.close();
            windowEnd = Math.min(units.getKeyCount(), nextKey + earlyResults.length);
        }
        progress.workUnits = 0;
        scanCount = 0;
        int maxScanCount = reader.space == KeySpace.VERTEX ? 1 : MAX_CONCURRENT_SCAN_COUNT;
        for (int key = nextKey;
                key < windowEnd
                        && progress.workUnits < loop.getSliceWorkUnits()
                        && scanCount < maxScanCount
                        && !isFinished();
                key++) {
            byte[] result = earlyResults[key % earlyResults.length];
            if (result == null) {
                evaluateKey(key);
            } else if (key == nextKey) {
                output.writeRaw(result);
                earlyResults[nextKey++ % earlyResults.length] = null;
            }
        }
    }

    private void evaluateKey(int key) {
        int offset = output.getSize();
        KeyReader.Outcome outcome = reader.writeResult(units, key, timestamp, progress, output);
        progress.recordKey(output.getSize() - offset);
        unreservedBytes += output.getSize() - offset;
        if (outcome == KeyReader.Outcome.NEEDS_SCAN) {
            startScan(key);
        } else if (outcome == KeyReader.Outcome.WRITTEN && key == nextKey) {
            nextKey++;
        } else if (outcome == KeyReader.Outcome.WRITTEN) {
            earlyResults[key % earlyResults.length] =
                    Slice.of(output).skip(offset).toByteArray();
            output.truncate(offset);
        }
    }

    private void startScan(int key) {
        WorkClass workClass = reader.isContinuation() ? WorkClass.BACKGROUND : context.getWorkClass();
        store.checkDiskCapacity(workClass);
        // The limit keeps a row of any size readable.
        long scanBytes = Math.min(reader.estimateScanBytes(units, key, progress), memory.getMaxMemoryBytes() / 2);
        memory.reserveMemory(scanBytes);
        scanCount++;
        KeyRange range = KeyRange.ofKey(units.createUnitKey(key));
        await(store.scanAsync(range, timestamp, workClass, context, reader.createScan(units, key, timestamp, progress))
                .whenComplete((_, _) -> memory.getMemory().release(scanBytes))
                .thenAccept(result -> {
                    memory.reserveMemory(result.length);
                    earlyResults[key % earlyResults.length] = result;
                }));
    }

    private void startLoads() {
        if (progress.missingUnits.isEmpty()) {
            return;
        }
        store.checkDiskCapacity(context.getWorkClass());
        for (ReadProgress.MissingUnit unit : progress.missingUnits) {
            loadedKeys.addKey(unit.kind(), unit.key(), reader.getEdgeLabels(), context.getWorkClass());
        }
        progress.missingUnits.clear();
        if (!loadedKeys.getFuture().isDone()) {
            await(loadedKeys.getFuture());
        }
    }

    private void await(CompletableFuture<Void> work) {
        awaitedCount++;
        work.whenComplete((_, failure) -> {
            if (failure != null) {
                fail(Futures.unwrap(failure));
            } else if (--awaitedCount == 0 && !future.isDone()) {
                loop.execute(context.getWorkClass(), this::runSlice);
            }
        });
    }

    private void fail(Throwable failure) {
        loadedKeys.close();
        memory.close();
        Arrays.fill(earlyResults, null);
        future.completeExceptionally(failure);
    }
}
