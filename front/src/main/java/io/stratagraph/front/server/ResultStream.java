package io.stratagraph.front.server;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.execution.ResultSink;
import io.stratagraph.front.fallback.ResultConsumer;
import io.stratagraph.front.fallback.structure.TransactionBridge;
import io.stratagraph.front.query.QueryLimits;
import io.stratagraph.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the results of one attempt on the query's thread, and sends or holds the messages. The final message is
 * always held, for the loop to send once the transaction has ended.
 *
 * <p>While streaming, one batch is on its way to the socket and the query computes the next, then waits.
 */
final class ResultStream implements ResultConsumer, ResultSink {
    /** Bounds the encoded results of a write. */
    static final int MAX_HELD_BYTES = 64 << 20;
    /** Bounds the results of an HTTP request, which form one message. */
    static final int MAX_UNSTREAMED_RESULTS = 1_000_000;

    enum Mode {
        STREAMING,
        HOLDING,
        /** Keeps the results themselves; they are encoded only to find an encoding error before the commit. */
        RETAINING
    }

    private final QueryRequest request;
    private final Responder responder;
    private final Mode mode;
    private final List<@Nullable Object> retainedResults = new ArrayList<>();
    private List<ByteBuf> heldMessages = new ArrayList<>();
    private long heldByteCount;
    private CompletableFuture<Void> previousBatchWritten = CompletableFuture.completedFuture(null);
    /** Confined to the loop. Keeps a cancelled query from sending results after its error. */
    private boolean stopped;

    ResultStream(QueryRequest request, Mode mode) {
        this.request = request;
        this.responder = request.responder();
        this.mode = mode;
    }

    @Override
    public boolean acceptsBulk() {
        return mode != Mode.RETAINING && responder.acceptsBulk();
    }

    @Override
    public boolean materializesProperties() {
        return request.options().materializesProperties();
    }

    @Override
    public void acceptResults(List<@Nullable Object> results, boolean last) {
        if (mode == Mode.RETAINING || !responder.isStreaming()) {
            retainedResults.addAll(results);
            if (retainedResults.size() > MAX_UNSTREAMED_RESULTS) {
                throw QueryLimits.newLimitError(
                        "results in one response; a WebSocket streams any number", MAX_UNSTREAMED_RESULTS);
            }
            if (last) {
                holdResults(retainedResults, true);
            }
            return;
        }
        holdResults(results, last);
        if (mode == Mode.STREAMING && !last) {
            TransactionBridge.await(previousBatchWritten);
            List<ByteBuf> messages = takeHeldMessages();
            previousBatchWritten = Futures.callOnLoop(request.loop(), () -> sendPartials(messages));
        }
    }

    @Override
    public CompletableFuture<Void> offerResults(List<@Nullable Object> results, boolean last) {
        if (mode != Mode.STREAMING || last || !responder.isStreaming()) {
            acceptResults(results, last);
            return CompletableFuture.completedFuture(null);
        }
        holdResults(results, false);
        CompletableFuture<Void> earlierBatchWritten = previousBatchWritten;
        previousBatchWritten = sendPartials(takeHeldMessages());
        return earlierBatchWritten;
    }

    private List<ByteBuf> takeHeldMessages() {
        List<ByteBuf> messages = heldMessages;
        heldMessages = new ArrayList<>();
        heldByteCount = 0;
        return messages;
    }

    private void holdResults(List<?> results, boolean last) {
        responder.encodeMessages(results, request.options().batchSize(), last, message -> {
            heldByteCount += message.readableBytes();
            if (mode != Mode.STREAMING && heldByteCount > MAX_HELD_BYTES) {
                throw QueryLimits.newLimitError(
                        "bytes in the results of a write; end it with iterate()", MAX_HELD_BYTES);
            }
            heldMessages.add(message);
        });
    }

    private CompletableFuture<Void> sendPartials(List<ByteBuf> messages) {
        if (stopped) {
            return CompletableFuture.completedFuture(null);
        }
        messages.subList(0, messages.size() - 1).forEach(responder::send);
        return responder.sendPartial(messages.getLast());
    }

    List<@Nullable Object> getRetainedResults() {
        return retainedResults;
    }

    void stopStreaming() {
        stopped = true;
    }

    void sendHeldMessages() {
        heldMessages.forEach(responder::send);
    }
}
