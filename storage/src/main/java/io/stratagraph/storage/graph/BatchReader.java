package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.storage.ReadBatch;
import io.stratagraph.protocol.storage.ReadBatchDecoder;
import io.stratagraph.protocol.storage.ReadOperation;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the reads of one {@link ReadBatch} at a time, from the request's bytes to the response's. */
public final class BatchReader {
    /** A read that takes more slices' worth of work than this is left to {@link #readLater}. */
    private static final int MAX_SLICE_COUNT = 4;

    private final EventLoop loop;
    private final VersionedStore store;
    private final NameDictionary names;
    private final ReadBatchDecoder<KeyReader> batch;
    private final ProbedUnits units;
    private final ReadProgress progress = new ReadProgress();

    /** The size of the dictionary for which the decoder's templates were compiled. */
    private int compiledNameCount;

    BatchReader(
            EventLoop loop,
            VersionedStore store,
            UnitCache cache,
            KeyLayout layout,
            NameDictionary names,
            Function<ReadOperation, KeyReader> compiler) {
        this.loop = loop;
        this.store = store;
        this.names = names;
        this.batch = new ReadBatchDecoder<>(compiler);
        this.units = new ProbedUnits(store, cache, layout, 0);
    }

    /** Makes {@code reads} the current batch, until the next commit or the end of the current task. */
    public ReadBatchDecoder<?> openBatch(byte[] reads) {
        if (compiledNameCount != names.getSize()) {
            compiledNameCount = names.getSize();
            batch.forgetTemplates();
        }
        batch.decodeReads(reads);
        units.reset(batch.getBytes());
        for (int read = 0, key = 0; read < batch.getReadCount(); read++) {
            KeySpace space = batch.getCompiledTemplate(read).space;
            for (int endKey = batch.getFirstKey(read + 1); key < endKey; key++) {
                units.addKey(space, batch.getKeyHash(key), batch.getKeyOffset(key), batch.getKeyLength(key));
            }
        }
        units.probeKeys();
        return batch;
    }

    /**
     * Appends the bytes of the {@link ReadResult.KeyResults} of {@code read} from memory. Returns false, and appends nothing, if
     * that takes the disk or too long. Throws {@code RETRYABLE} if the history that the read needs was collected.
     */
    public boolean tryWriteKeyResults(int read, ByteWriter output) {
        long timestamp = batch.getTimestamp(read);
        store.checkReadable(timestamp);
        progress.reset();
        return tryWriteResults(
                batch.getCompiledTemplate(read),
                units,
                batch.getFirstKey(read),
                batch.getFirstKey(read + 1),
                timestamp,
                progress,
                output);
    }

    /** Like {@link #tryWriteKeyResults}, for the keys of {@code units} from {@code firstKey} to {@code endKey - 1}. */
    boolean tryWriteResults(
            KeyReader reader,
            ProbedUnits units,
            int firstKey,
            int endKey,
            long timestamp,
            ReadProgress progress,
            ByteWriter output) {
        int startOffset = output.getSize();
        int maxWorkUnits = MAX_SLICE_COUNT * loop.getSliceWorkUnits();
        for (int key = firstKey; key < endKey; key++) {
            int offset = output.getSize();
            if (progress.workUnits + endKey - key > maxWorkUnits
                    || reader.writeResult(units, key, timestamp, progress, output) != KeyReader.Outcome.WRITTEN) {
                output.truncate(startOffset);
                return false;
            }
            progress.recordKey(output.getSize() - offset);
            if (output.getSize() - startOffset >= ReadResult.KeyResults.FULL_BYTES) {
                break;
            }
        }
        return true;
    }

    /** Returns the work units of the last {@link #tryWriteKeyResults}. */
    public int getLastWorkUnits() {
        return progress.workUnits;
    }

    /** Like {@link GraphStore#readAsync}, for {@code read} of the current batch. */
    public CompletableFuture<ReadResult.KeyResults> readLater(int read, RequestContext context) {
        ProbedUnits keys = units.copyKeys(batch.getFirstKey(read), batch.getFirstKey(read + 1));
        return PendingRead.start(loop, store, batch.getCompiledTemplate(read), keys, batch.getTimestamp(read), context);
    }
}
