package io.stratagraph.bench.client;

import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import org.jspecify.annotations.Nullable;

/** A request that returned no answer. Errors of other servers, which have no prefix, have an unknown outcome. */
public final class RequestFailure extends StratagraphException {
    public RequestFailure(ErrorCode code, String detail) {
        super(code, detail);
    }

    static RequestFailure fromMessage(@Nullable String message) {
        String text = String.valueOf(message);
        for (ErrorCode code : ErrorCode.values()) {
            String prefix = code + ": ";
            if (text.startsWith(prefix)) {
                return new RequestFailure(code, text.substring(prefix.length()));
            }
        }
        return new RequestFailure(ErrorCode.UNKNOWN_OUTCOME, text);
    }
}
