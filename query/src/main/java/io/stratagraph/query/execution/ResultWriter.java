package io.stratagraph.query.execution;

import io.stratagraph.query.execution.batch.TraverserBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.jspecify.annotations.Nullable;

/** Passes the output of a plan to a {@link ResultSink} in chunks, and takes no further rows while the sink is busy. */
final class ResultWriter {

    private static final int MAX_CHUNK_BYTES = 1 << 20;
    private static final int MAX_CHUNK_SIZE = 1024;

    /** A result is measured and converted on the loop, in several passes over its members. */
    private static final int BYTES_PER_WORK_UNIT = 64;

    private final Scope scope;
    private final Operator input;
    private final ResultSink sink;
    private List<@Nullable Object> chunk = new ArrayList<>(0);
    private long chunkBytes;
    private TraverserBatch batch = Operator.END;
    private int position;
    /** The traversers of the row at {@code position} that are in a chunk. */
    private long writtenBulk;

    private boolean hasInputEnded;
    private @Nullable CompletableFuture<Void> pendingWrite;

    ResultWriter(QueryContext context, Operator input, ResultSink sink) {
        this.scope = new Scope(context);
        this.input = input;
        this.sink = sink;
    }

    /** Returns whether the sink has taken all results. If not, the query must suspend. */
    boolean poll() {
        while (pendingWrite == null || pendingWrite.isDone()) {
            if (pendingWrite != null) {
                pendingWrite.join();
                pendingWrite = null;
                scope.close();
            }
            if (hasInputEnded || scope.context.mustYield()) {
                return hasInputEnded;
            }
            if (position == batch.size()) {
                TraverserBatch rows = input.poll(Demand.ALL);
                if (rows == null) {
                    return false;
                }
                batch = rows;
                position = 0;
                hasInputEnded = rows.isEmpty();
                chunk = chunk.isEmpty() ? new ArrayList<>(rows.size()) : chunk;
            }
            // A full chunk waits for the next row, so that only the results of an empty output end with an empty chunk.
            if (hasInputEnded
                    || chunk.size()
                            >= Math.min(
                                    MAX_CHUNK_SIZE,
                                    scope.context.graph.getRecordCache().getMaxReadSize())
                    || chunkBytes >= MAX_CHUNK_BYTES) {
                writeChunk(hasInputEnded);
            } else {
                addResult();
            }
        }
        return false;
    }

    private void addResult() {
        Object value = batch.getValue(position);
        long bulk = batch.getBulk(position);
        boolean keepsBulk = bulk > 1 && sink.acceptsBulk();
        chunk.add(keepsBulk ? new DefaultRemoteTraverser<>(value, bulk) : value);
        long byteCount = scope.retainValue(value, Long.BYTES);
        chunkBytes += byteCount;
        scope.context.recordWork(1 + byteCount / BYTES_PER_WORK_UNIT);
        if (keepsBulk || ++writtenBulk == bulk) {
            writtenBulk = 0;
            position++;
        }
    }

    private void writeChunk(boolean isLast) {
        pendingWrite = scope.context.watchFuture(
                ResultConverter.convertResults(scope.context.graph, chunk, sink.materializesProperties())
                        .thenCompose(results -> {
                            scope.context.throwIfCancelled();
                            return sink.offerResults(results, isLast);
                        }));
        chunk = new ArrayList<>();
        chunkBytes = 0;
    }
}
