package io.stratagraph.model;

import org.jspecify.annotations.Nullable;

/** An expected failure of a request. It has no stack trace, because refusals must be cheap under overload. */
public class StratagraphException extends RuntimeException {
    private final ErrorCode code;
    private final String detail;

    public StratagraphException(ErrorCode code, String detail) {
        this(code, detail, null);
    }

    public StratagraphException(ErrorCode code, String detail, @Nullable Throwable cause) {
        super(code + ": " + detail, cause, false, false);
        this.code = code;
        this.detail = detail;
    }

    public static StratagraphException retryable(String detail) {
        return new StratagraphException(ErrorCode.RETRYABLE, detail);
    }

    public static StratagraphException unknownOutcome(String detail) {
        return new StratagraphException(ErrorCode.UNKNOWN_OUTCOME, detail);
    }

    public static StratagraphException constraintViolation(String detail) {
        return new StratagraphException(ErrorCode.CONSTRAINT_VIOLATION, detail);
    }

    public static StratagraphException invalidRequest(String detail) {
        return new StratagraphException(ErrorCode.INVALID_REQUEST, detail);
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Returns the message without the error code prefix. */
    public String getDetail() {
        return detail;
    }

    @Override
    public String getMessage() {
        return code + ": " + detail;
    }
}
