package io.stratagraph.front.server.lane;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.request.ClientError;
import io.stratagraph.front.server.request.Responder;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** Passes the messages of a request that runs on another lane to the responder on its connection's loop, in order. */
final class ForwardingResponder extends Responder {
    private final Responder target;
    private final EventLoop targetLoop;

    ForwardingResponder(Responder target, EventLoop targetLoop) {
        super(target);
        this.target = target;
        this.targetLoop = targetLoop;
    }

    @Override
    public boolean isStreaming() {
        return target.isStreaming();
    }

    @Override
    public CompletableFuture<Void> awaitCapacity() {
        return Futures.callOnLoop(targetLoop, target::awaitCapacity);
    }

    @Override
    public void send(ByteBuf message) {
        targetLoop.execute(() -> target.send(message));
    }

    @Override
    public void sendFinal(ByteBuf message) {
        targetLoop.execute(() -> target.sendFinal(message));
    }

    @Override
    public void sendError(ClientError error) {
        targetLoop.execute(() -> target.sendError(error));
    }

    @Override
    public void markTransactionOpen() {
        target.markTransactionOpen();
    }
}
