package io.stratagraph.runtime;

import io.stratagraph.runtime.work.WorkClass;
import java.util.concurrent.TimeUnit;

/**
 * What the receiver knows about a request before it decodes it.
 *
 * @param callId unique among the open calls of its connection, or {@link #ONE_WAY_CALL_ID}
 * @param timeoutNanos the caller's remaining time when it sent the request
 */
public record CallHeader(int methodId, WorkClass workClass, int partition, long callId, long timeoutNanos) {
    public static final long ONE_WAY_CALL_ID = 0;

    /** Stands for no timeout, and cannot overflow a deadline. */
    public static final long MAX_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(365);

    public static <Q> CallHeader createForCall(RpcMethod<Q, ?> method, Q request, long callId, long timeoutNanos) {
        return new CallHeader(
                method.id(),
                method.workClass(),
                method.partitionOf().applyAsInt(request),
                callId,
                Math.clamp(timeoutNanos, 0, MAX_TIMEOUT_NANOS));
    }

    public static <Q> CallHeader createOneWay(RpcMethod<Q, ?> method, Q request) {
        return createForCall(method, request, ONE_WAY_CALL_ID, MAX_TIMEOUT_NANOS);
    }

    public boolean isOneWay() {
        return callId == ONE_WAY_CALL_ID;
    }
}
