package io.stratagraph.front.server.wire;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;

/** A message that cannot be decoded.  */
public final class MalformedRequestException extends StratagraphException {

    MalformedRequestException(Exception cause) {
        super(ErrorCode.INVALID_REQUEST, describeFailure(cause), cause);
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
