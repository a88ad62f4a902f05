package io.stratagraph.simulation;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.runtime.RpcMethod;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An encoded request or response in transit, as a {@link SimulatedNetwork.Interceptor} sees it. */
public final class SimulatedMessage {
    private final SimulatedNode source;
    private final SimulatedNode target;
    private final RpcMethod<?, ?> method;
    private final boolean isRequest;
    private final byte[] requestPayload;
    private final byte @Nullable [] payload;
    private final Runnable delivery;
    private Runnable lossHandler = () -> {};

    SimulatedMessage(
            SimulatedNode source,
            SimulatedNode target,
            RpcMethod<?, ?> method,
            boolean isRequest,
            byte[] requestPayload,
            byte @Nullable [] payload,
            Runnable delivery) {
        this.source = source;
        this.target = target;
        this.method = method;
        this.isRequest = isRequest;
        this.requestPayload = requestPayload;
        this.payload = payload;
        this.delivery = delivery;
    }

    public SimulatedNode getSource() {
        return source;
    }

    public SimulatedNode getTarget() {
        return target;
    }

    public RpcMethod<?, ?> getMethod() {
        return method;
    }

    public boolean isRequest() {
        return isRequest;
    }

    public int getPayloadBytes() {
        return payload == null ? 0 : payload.length;
    }

    /** Returns the decoded request or response; empty for an error response and for {@code Void}. */
    public Optional<Object> decodeBody() {
        return decodeBody(method);
    }

    /** Like {@link #decodeBody()} with the codecs of {@code typedMethod}. A relay's own method treats messages as bytes. */
    public Optional<Object> decodeBody(RpcMethod<?, ?> typedMethod) {
        Codec<?> codec = isRequest ? typedMethod.requestCodec() : typedMethod.responseCodec();
        return Optional.ofNullable(payload == null ? null : codec.fromBytes(payload));
    }

    /** Returns this request, or the request that this response belongs to; empty for {@code Void}. */
    public Optional<Object> decodeRequest() {
        return decodeRequest(method);
    }

    /** Like {@link #decodeRequest()} with the codec of {@code typedMethod}. */
    public Optional<Object> decodeRequest(RpcMethod<?, ?> typedMethod) {
        return Optional.ofNullable(typedMethod.requestCodec().fromBytes(requestPayload));
    }

    /** Delivers a copy now, whatever the network conditions. May be called at any later time, and repeatedly. */
    public void deliver() {
        delivery.run();
    }

    @Override
    public String toString() {
        String request = MessageFormatter.format(decodeRequest().orElse(null));
        String body =
                isRequest ? request : MessageFormatter.format(decodeBody().orElse(null)) + " in response to " + request;
        return "%s -> %s %s %s".formatted(source, target, method, body);
    }

    /** Makes {@link #reportLoss} run {@code handler}, and returns this message. */
    SimulatedMessage withLossHandler(Runnable handler) {
        lossHandler = handler;
        return this;
    }

    /** Ends a streaming call as TCP would. An interceptor that never delivers this message must call it. */
    public void reportLoss() {
        lossHandler.run();
    }

    int hashPayload() {
        return Arrays.hashCode(payload);
    }
}
