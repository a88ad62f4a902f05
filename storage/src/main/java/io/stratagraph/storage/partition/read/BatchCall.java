package io.stratagraph.storage.partition.read;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.storage.ReadBatchDecoder;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.runtime.RpcPeer;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.storage.graph.BatchReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link StorageMethods#READ_BATCH}. Its first response has the results that need no waiting. The later results of
 * each loop iteration share a further response.
 */
final class BatchCall {
    /** After this many slices' worth of work in one task, the remaining results cover no key, as in a full response. */
    private static final int MAX_SLICE_COUNT = 8;

    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private final CompletableFuture<ReadBatchResponse> lastResponse = new CompletableFuture<>();
    private final ReadService service;
    private final BatchReader reader;
    private final RpcPeer peer;
    private final byte[] reads;

    /** The results that are not sent yet. Until the first response, this is the service's shared buffer. */
    private ByteWriter results;

    /** The reads without a result; at least 0. */
    private int openReadCount;

    private int workUnits;
    private boolean isFlushDue = true;

    BatchCall(ReadService service, BatchReader reader, RpcPeer peer, byte[] reads) {
        this.service = service;
        this.reader = reader;
        this.peer = peer;
        this.reads = reads;
        this.results = service.sharedBuffer;
    }

    /** Serves {@code batch}, which the reader has just opened, and returns the last response. */
    CompletableFuture<ReadBatchResponse> start(ReadBatchDecoder<?> batch) {
        results.truncate(0);
        openReadCount = batch.getReadCount();
        IntArrayList unadmittedReads = new IntArrayList();
        long highestTimestamp = 0;
        for (int read = 0; read < batch.getReadCount(); read++) {
            if (service.gate.admitTimestamp(batch.getTimestamp(read))) {
                serveRead(batch, read);
            } else {
                unadmittedReads.add(read);
                highestTimestamp = Math.max(highestTimestamp, batch.getTimestamp(read));
            }
        }
        flushResults();
        if (results.getBuffer().length > MAX_RETAINED_BYTES) {
            service.sharedBuffer = new ByteWriter();
        }
        if (openReadCount > 0) {
            results = new ByteWriter();
        }
        if (!unadmittedReads.isEmpty()) {
            RequestContext context = peer.getContext();
            failCallOnError(
                    service.waitUntilStable(highestTimestamp, () -> null).thenAccept(refusal -> {
                        context.throwIfCancelled();
                        resumeReads(unadmittedReads, refusal);
                    }));
        }
        return lastResponse;
    }

    private void resumeReads(IntArrayList resumedReads, @Nullable ReadResult refusal) {
        if (refusal != null) {
            resumedReads.forEach((int read) -> addResult(read, false, refusal));
            return;
        }
        workUnits = 0;
        ReadBatchDecoder<?> batch = reader.openBatch(reads);
        resumedReads.forEach((int read) -> serveRead(batch, read));
    }

    private void serveRead(ReadBatchDecoder<?> batch, int read) {
        boolean isFilter = batch.isFilter(read);
        CompletableFuture<ReadResult> lateResult;
        if (service.isBlocked(batch, read)) {
            lateResult = service.waitAndRead(batch.createOperation(read), batch.getTimestamp(read), peer.getContext());
        } else if (!tryAddResultFromMemory(read, isFilter)) {
            lateResult = service.convertOutcome(reader.readLater(read, peer.getContext()));
        } else {
            return;
        }
        failCallOnError(lateResult.thenAccept(result -> addResult(read, isFilter, result)));
    }

    private boolean tryAddResultFromMemory(int read, boolean isFilter) {
        int resultOffset = results.getSize();
        int contentOffset = ReadBatchResponse.beginKeyResults(results, read);
        if (resultOffset < ReadResult.KeyResults.FULL_BYTES
                && workUnits < MAX_SLICE_COUNT * service.loop.getSliceWorkUnits()) {
            boolean isWritten;
            try {
                isWritten = reader.tryWriteKeyResults(read, results);
            } catch (StratagraphException e) {
                results.truncate(resultOffset);
                addResult(read, isFilter, service.convertFailure(e));
                return true;
            }
            workUnits += reader.getLastWorkUnits();
            if (!isWritten) {
                results.truncate(resultOffset);
                return false;
            }
        }
        ReadBatchResponse.endKeyResults(results, contentOffset, isFilter);
        countResult();
        return true;
    }

    private void addResult(int read, boolean isFilter, ReadResult result) {
        if (result instanceof ReadResult.KeyResults keyResults) {
            int contentOffset = ReadBatchResponse.beginKeyResults(results, read);
            if (contentOffset < ReadResult.KeyResults.FULL_BYTES) {
                results.writeRaw(keyResults.array(), keyResults.offset(), keyResults.length());
            }
            ReadBatchResponse.endKeyResults(results, contentOffset, isFilter);
        } else {
            ReadBatchResponse.writeResult(results, read, result);
        }
        countResult();
    }

    private void countResult() {
        if (--openReadCount < 0) {
            throw new IllegalStateException("A batch has openReadCount=" + openReadCount);
        }
        if (!isFlushDue) {
            isFlushDue = true;
            service.loop.runBeforeFlush(this::flushResults);
        }
    }

    private void flushResults() {
        isFlushDue = false;
        if (openReadCount == 0) {
            lastResponse.complete(service.createResponse(results));
        } else if (!lastResponse.isDone()) {
            peer.sendPartialResponse(StorageMethods.READ_BATCH, service.createResponse(results));
        }
        results.truncate(0);
    }

    private void failCallOnError(CompletableFuture<Void> step) {
        step.exceptionally(error -> {
            lastResponse.completeExceptionally(error);
            return null;
        });
    }
}
