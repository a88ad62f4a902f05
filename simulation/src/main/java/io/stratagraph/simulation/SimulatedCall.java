package io.stratagraph.simulation;

import io.stratagraph.runtime.CallResponder;
import io.stratagraph.runtime.RpcException;
import io.stratagraph.runtime.RpcMethod;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A call that awaits its responses. The network may run its handler twice, and may lose, duplicate and reorder responses. The
 * call follows the first run that responds, and fails if a response of that run is missing, as a TCP connection would.
 */
final class SimulatedCall<R> extends CompletableFuture<R> {
    private final RpcMethod<?, R> method;
    private final @Nullable Consumer<R> partialListener;
    private @Nullable CallResponder followedRun;
    private int nextResponseIndex;

    SimulatedCall(RpcMethod<?, R> method, @Nullable Consumer<R> partialListener) {
        this.method = method;
        this.partialListener = partialListener;
    }

    boolean isStreaming() {
        return partialListener != null;
    }

    /** Returns whether the response with {@code responseIndex} of {@code run} is the next one to deliver. */
    boolean admitResponse(CallResponder run, int responseIndex) {
        followedRun = Objects.requireNonNullElse(followedRun, run);
        if (!followedRun.equals(run) || responseIndex < nextResponseIndex) {
            return false;
        }
        if (responseIndex > nextResponseIndex++) {
            completeExceptionally(new RpcException(
                    RpcException.Kind.CONNECTION_LOST, "A partial response to " + method + " was lost"));
        }
        return !isDone();
    }

    void deliverResponse(byte[] payload, boolean isPartial) {
        R response = method.responseCodec().fromBytes(payload);
        if (!isPartial) {
            complete(response);
        } else if (partialListener != null) {
            partialListener.accept(response);
        }
    }
}
