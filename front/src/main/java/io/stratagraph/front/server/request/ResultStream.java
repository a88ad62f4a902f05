package io.stratagraph.front.server.request;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.wire.WireResponse;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.execution.ResultSink;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.query.plan.value.Values;
import io.stratagraph.runtime.work.WorkClass;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the results of one attempt, and sends or holds the messages. Confined to the request's loop. The final message is
 * always held until the transaction has ended. The request is charged for a message until its connection takes it.
 */
public final class ResultStream implements ResultSink {
    /** Bounds the encoded results of a write. */
    static final int MAX_HELD_BYTES = 64 << 20;
    /** Bounds the results of an HTTP request, which form one message. */
    static final int MAX_UNSTREAMED_RESULTS = 1_000_000;

    /** More results are encoded on another thread, as are those of background work, of which one can be huge. */
    private static final int MAX_INLINE_RESULT_COUNT = 256;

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
    private final Queue<ByteBuf> heldMessages = new ArrayDeque<>(1);

    /** What waits for the encoding thread. A failed attempt drops it, because it is no longer charged. */
    private volatile List<@Nullable Object> unencodedResults = List.of();

    private long resultCount;
    private long encodedByteCount;
    /** Keeps a failed attempt from sending or charging results that were being encoded. */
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
    public CompletableFuture<Void> offerResults(List<@Nullable Object> results, boolean last) {
        resultCount += results.size();
        if (resultCount > MAX_UNSTREAMED_RESULTS && (mode == Mode.RETAINING || !responder.isStreaming())) {
            throw QueryLimits.newLimitError(
                    "results in one response; a WebSocket streams any number", MAX_UNSTREAMED_RESULTS);
        }
        if (mode == Mode.RETAINING) {
            retainedResults.addAll(results);
        }
        int batchSize = request.options().batchSize();
        if (results.size() <= MAX_INLINE_RESULT_COUNT && request.context().getWorkClass() != WorkClass.BACKGROUND) {
            return addMessages(responder.encodeMessages(results, batchSize, last), last);
        }
        long resultBytes =
                results.stream().mapToLong(Values::estimateExpandedBytes).sum();
        request.state().reserveMemory(resultBytes);
        unencodedResults = results;
        int unencodedCount = results.size();
        return request.loop()
                .runInBackground(() -> responder.encodeMessages(createUnencodedView(unencodedCount), batchSize, last))
                .thenCompose(messages -> {
                    unencodedResults = List.of();
                    request.state().releaseMemory(stopped ? 0 : resultBytes);
                    return addMessages(messages, last);
                });
    }

    /** Encoding the returned list fails at the next result once the attempt has failed, which frees the partial output. */
    private List<@Nullable Object> createUnencodedView(int count) {
        return new AbstractList<@Nullable Object>() {
            @Override
            public @Nullable Object get(int index) {
                List<@Nullable Object> results = unencodedResults;
                if (results.isEmpty()) {
                    throw StratagraphException.retryable("the attempt ended while its results were being encoded");
                }
                return results.get(index);
            }

            @Override
            public int size() {
                return count;
            }
        };
    }

    private CompletableFuture<Void> addMessages(List<ByteBuf> messages, boolean last) {
        if (stopped) {
            return CompletableFuture.completedFuture(null);
        }
        for (ByteBuf message : messages) {
            encodedByteCount += message.readableBytes();
            if (mode != Mode.STREAMING && encodedByteCount > MAX_HELD_BYTES) {
                throw QueryLimits.newLimitError(
                        "bytes in the results of a write; end it with iterate()", MAX_HELD_BYTES);
            }
            if (!responder.isStreaming() && encodedByteCount > WireResponse.MAX_BYTES) {
                throw QueryLimits.newLimitError(
                        "bytes in one response; a WebSocket streams any number", WireResponse.MAX_BYTES);
            }
            request.state().reserveMemory(message.capacity());
            heldMessages.add(message);
        }
        return mode == Mode.STREAMING && responder.isStreaming()
                ? sendPartials(last ? 1 : 0)
                : CompletableFuture.completedFuture(null);
    }

    /** Sends all but {@code keptCount} messages, as fast as the client reads them. */
    private CompletableFuture<Void> sendPartials(int keptCount) {
        while (!stopped && heldMessages.size() > keptCount) {
            request.context().throwIfCancelled();
            ByteBuf message = heldMessages.remove();
            request.state().releaseMemory(message.capacity());
            CompletableFuture<Void> capacity = responder.sendPartial(message);
            if (!capacity.isDone()) {
                return capacity.thenComposeAsync(_ -> sendPartials(keptCount), request.loop());
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    List<@Nullable Object> getRetainedResults() {
        return retainedResults;
    }

    /** The messages of a failed attempt are dropped, because a client that does not read keeps this stream reachable. */
    void stopStreaming(boolean hasFailed) {
        if (hasFailed) {
            heldMessages.clear();
        }
        stopped = true;
        unencodedResults = List.of();
    }

    public void sendHeldMessages() {
        if (request.state().tryStartResponse()) {
            responder.sendLastMessages(heldMessages);
        }
    }
}
