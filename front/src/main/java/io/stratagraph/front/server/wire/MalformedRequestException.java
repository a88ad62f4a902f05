package io.stratagraph.front.server.wire;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A message that cannot be decoded. Carries the request id if it was readable, so that the driver stops waiting. */
public final class MalformedRequestException extends StratagraphException {
    private final @Nullable UUID requestId;

    MalformedRequestException(@Nullable UUID requestId, Exception cause) {
        super(ErrorCode.INVALID_REQUEST, describeFailure(cause), cause);
        this.requestId = requestId;
    }

    public @Nullable UUID getRequestId() {
        return requestId;
    }

    private static String describeFailure(Exception failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof StratagraphException refusal) {
                return refusal.getDetail();
            }
        }
        return "cannot decode the request: " + failure.getMessage();
    }
}
