package io.stratagraph.front.server.lane;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.memory.MemoryCharges;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.wire.IdempotencyKeySearch;
import io.stratagraph.front.server.wire.RequestSyntax;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.runtime.Futures;
import io.stratagraph.runtime.work.MemoryAccount;
import io.stratagraph.runtime.work.MemoryPool;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the messages of one connection, and passes them on in their order. Confined to the lane's loop. A large message
 * would hold the lane for tens of milliseconds, so it is decoded and compiled on another thread while reading pauses.
 */
public final class RequestIntake {
    static final int LARGE_MESSAGE_BYTES = 64 << 10;

    private record Message(
            ByteBuf content,
            Supplier<WireRequest> decoder,
            Consumer<RequestCompiler> receiver,
            Consumer<Throwable> failureReceiver) {}

    private final ClientConnection connection;

    /** The message that is on another thread, followed by those that were read with it. Each retains its content. */
    private final Queue<Message> messages = new ArrayDeque<>(0);

    RequestIntake(ClientConnection connection) {
        this.connection = connection;
    }

    boolean isDecoding() {
        return !messages.isEmpty();
    }

    /** Returns the compiled form of {@code content} if it matches a template and overtakes no other message. */
    public @Nullable RequestCompiler tryBindMessage(RequestSyntax syntax, ByteBuf content, DriverProfile driver) {
        return isDecoding() ? null : connection.getLane().dispatcher().tryBindRequest(syntax, content, driver);
    }

    /** Runs {@code decoder}, which reads {@code content}, and then one of the receivers on the loop. */
    public void addMessage(
            ByteBuf content,
            Supplier<WireRequest> decoder,
            Consumer<RequestCompiler> receiver,
            Consumer<Throwable> failureReceiver) {
        Message message = new Message(content, decoder, receiver, failureReceiver);
        if (isDecoding() || tryStartInBackground(message)) {
            content.retain();
            messages.add(message);
            connection.updateAutoRead();
        } else {
            decodeOnLoop(message);
        }
    }

    private void decodeOnLoop(Message message) {
        deliverMessage(message, () -> decodeMessage(message));
    }

    private static void deliverMessage(Message message, Supplier<RequestCompiler> request) {
        try {
            message.receiver.accept(request.get());
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
            message.failureReceiver.accept(Futures.unwrap(e));
        }
    }

    private RequestCompiler decodeMessage(Message message) {
        if (message.content.readableBytes() > QueryLimits.MAX_REQUEST_BYTES) {
            throw QueryLimits.newLimitError("bytes", QueryLimits.MAX_REQUEST_BYTES);
        }
        WireRequest request = message.decoder.get();
        return connection
                .getLane()
                .dispatcher()
                .createCompiler(request)
                .withUnparsedKeys(IdempotencyKeySearch.findKeys(request.arguments()));
    }

    /** Without memory for the result, the message stays on the loop, which decodes one at a time and then refuses it. */
    private boolean tryStartInBackground(Message message) {
        int byteCount = message.content.readableBytes();
        if (byteCount <= LARGE_MESSAGE_BYTES) {
            return false;
        }
        MemoryPool pool = connection.getLane().memory();
        MemoryAccount account = pool.openAccount(null);
        if (!account.tryReserve(MemoryCharges.computeRequestCharge(pool, byteCount))) {
            return false;
        }
        CompletableFuture<RequestCompiler> compiled = connection
                .getLane()
                .loop()
                .runInBackground(() -> decodeMessage(message).compileAhead());
        compiled.whenComplete((_, _) -> {
            account.close();
            deliverMessage(message, compiled::join);
            continueAfterFirstMessage();
        });
        return true;
    }

    private void continueAfterFirstMessage() {
        messages.remove().content.release();
        while (isDecoding() && !tryStartInBackground(messages.element())) {
            decodeOnLoop(messages.element());
            messages.remove().content.release();
        }
        connection.updateAutoRead();
    }
}
