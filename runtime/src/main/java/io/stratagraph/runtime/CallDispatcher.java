package io.stratagraph.runtime;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.work.MemoryPool;
import io.stratagraph.runtime.work.RequestContext;
import io.stratagraph.runtime.work.WorkClass;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Queues the requests that one event loop receives by class, and runs their handlers. Performs no I/O. */
public final class CallDispatcher {
    private record Entry<Q, R>(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {}

    private record CallKey(long connectionId, long callId) {}

    private final EventLoop loop;
    private final MemoryPool memoryPool;
    private final BiConsumer<RpcMethod<?, ?>, Throwable> bugReporter;
    private final @Nullable Entry<?, ?>[] entries = new Entry<?, ?>[RpcMethod.MAX_ID + 1];

    private final List<LongConsumer> closeListeners = new ArrayList<>();

    /** The contexts that the handlers of unfinished calls have asked for. */
    private final Map<CallKey, RequestContext> contexts = new LinkedHashMap<>();

    /** {@code bugReporter} receives each failure of a handler that is neither a refusal nor a failed nested call. */
    public CallDispatcher(EventLoop loop, MemoryPool memoryPool, BiConsumer<RpcMethod<?, ?>, Throwable> bugReporter) {
        this.loop = loop;
        this.memoryPool = memoryPool;
        this.bugReporter = bugReporter;
    }

    public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        Entry<?, ?> existing = entries[method.id()];
        if (existing != null && !existing.method().name().equals(method.name())) {
            throw new IllegalArgumentException(
                    "RPC methods %s and %s have the same id=%d".formatted(existing.method(), method, method.id()));
        }
        entries[method.id()] = new Entry<>(method, handler);
    }

    /** Queues a request that arrived at {@code arrivalNanos}. {@code onDispatched} runs when its handler has returned. */
    public void enqueueRequest(
            CallResponder responder, CallHeader header, ByteReader payload, long arrivalNanos, Runnable onDispatched) {
        loop.execute(header.workClass(), () -> {
            try {
                new Call(responder, header, arrivalNanos + header.timeoutNanos()).dispatchRequest(payload);
            } finally {
                onDispatched.run();
            }
        });
    }

    /** Cancels a call's context. The cancellation is queued in the call's class, so that it cannot overtake the request. */
    public void enqueueCancellation(long connectionId, CallHeader header) {
        loop.execute(header.workClass(), () -> cancelContext(new CallKey(connectionId, header.callId())));
    }

    public void addCloseListener(LongConsumer listener) {
        closeListeners.add(listener);
    }

    /** Cancels the connection's calls and runs the listeners, behind the consensus and commit messages that it delivered. Thread-safe. */
    public void onConnectionClosed(long connectionId) {
        Runnable notification = () -> {
            contexts.keySet().stream()
                    .filter(key -> key.connectionId() == connectionId)
                    .toList()
                    .forEach(this::cancelContext);
            closeListeners.forEach(listener -> listener.accept(connectionId));
        };
        loop.execute(() -> loop.execute(WorkClass.CONSENSUS, () -> loop.execute(WorkClass.COMMIT, notification)));
    }

    private void cancelContext(CallKey key) {
        RequestContext context = contexts.remove(key);
        if (context != null) {
            context.cancel(StratagraphException.retryable("The caller no longer waits for callId=" + key.callId()));
        }
    }

    private final class Call implements RpcPeer {
        private final CallResponder responder;
        private final CallHeader header;
        private final long deadlineNanos;
        private @Nullable RequestContext context;

        Call(CallResponder responder, CallHeader header, long deadlineNanos) {
            this.responder = responder;
            this.header = header;
            this.deadlineNanos = deadlineNanos;
        }

        @Override
        public long getConnectionId() {
            return responder.getConnectionId();
        }

        @Override
        public boolean isOpen() {
            return responder.isOpen();
        }

        @Override
        public RequestContext getContext() {
            if (context == null) {
                context = new RequestContext(memoryPool, header.workClass(), deadlineNanos);
                if (!header.isOneWay()) {
                    contexts.put(createKey(), context);
                }
                if (!isOpen()) {
                    cancelContext(createKey());
                }
            }
            return context;
        }

        @Override
        public <R> void sendPartialResponse(RpcMethod<?, R> method, R response) {
            if (expectsResponse()) {
                responder.sendResponse(header.callId(), method, response, true);
            }
        }

        void dispatchRequest(ByteReader payload) {
            Entry<?, ?> entry = entries[header.methodId()];
            if (entry == null) {
                sendError(RpcException.createNoHandler(header.methodId()));
            } else if (!header.workClass().isDeferrable() || loop.getNanos() - deadlineNanos <= 0) {
                // Otherwise the caller has timed out, and a read for nobody would only prolong the overload.
                runHandler(entry, payload);
            }
        }

        private <Q, R> void runHandler(Entry<Q, R> entry, ByteReader payload) {
            RpcMethod<Q, R> method = entry.method();
            CompletableFuture<R> result = Futures.callSafely(
                    () -> entry.handler().handle(this, method.requestCodec().decode(payload)));
            if (result.state() == Future.State.SUCCESS) {
                finishCall(method, result);
            } else {
                result.whenComplete((_, _) -> {
                    try {
                        finishCall(method, result);
                    } catch (RuntimeException | Error e) {
                        // The future would swallow it.
                        loop.execute(() -> {
                            throw e;
                        });
                    }
                });
            }
        }

        private <R> void finishCall(RpcMethod<?, R> method, CompletableFuture<R> result) {
            if (context != null) {
                contexts.remove(createKey(), context);
                context.close();
            }
            if (result.isCompletedExceptionally()) {
                failCall(
                        method,
                        Futures.unwrap(result.handle((_, error) -> error).join()));
            } else if (expectsResponse()) {
                try {
                    responder.sendResponse(header.callId(), method, result.join(), false);
                } catch (RuntimeException e) {
                    // The handler had its effect, so the caller must not see a code that says "nothing was applied".
                    failCall(method, new IllegalStateException("Cannot encode the response", e));
                }
            }
        }

        private void failCall(RpcMethod<?, ?> method, Throwable error) {
            if (error instanceof StratagraphException refusal) {
                sendError(refusal);
                return;
            }
            if (!(error instanceof RpcException || error instanceof CancellationException)) {
                bugReporter.accept(method, error);
            }
            sendError(new RpcException(RpcException.Kind.REMOTE_FAILURE, method + " failed: " + error));
        }

        private void sendError(RuntimeException error) {
            if (expectsResponse()) {
                responder.sendError(header.callId(), error);
            }
        }

        private boolean expectsResponse() {
            return !header.isOneWay() && isOpen();
        }

        private CallKey createKey() {
            return new CallKey(getConnectionId(), header.callId());
        }
    }
}
