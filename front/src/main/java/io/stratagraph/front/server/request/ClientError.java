package io.stratagraph.front.server.request;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.stratagraph.front.operation.Role;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.wire.MalformedRequestException;
import io.stratagraph.front.server.wire.WireResponse;
import io.stratagraph.model.ErrorCode;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.runtime.Futures;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Failure;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.ResponseStatusCode;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failure as a client sees it over either protocol. The message starts with the name of {@code code}. */
public record ClientError(
        ErrorCode code,
        String message,
        ResponseStatusCode status,
        HttpResponseStatus httpStatus,
        Map<String, Object> attributes) {

    private static final Logger LOG = LoggerFactory.getLogger(ClientError.class);
    /** Stays below the 64 KiB frame limit of older drivers, even if a message quotes a large value. */
    private static final int MAX_MESSAGE_LENGTH = 8_000;

    public static final ClientError UNAUTHENTICATED = createError(
            ErrorCode.INVALID_REQUEST,
            "the user name or password is missing or wrong",
            ResponseStatusCode.UNAUTHORIZED,
            HttpResponseStatus.UNAUTHORIZED);

    public static ClientError forbidden(String detail) {
        return createError(
                ErrorCode.INVALID_REQUEST, detail, ResponseStatusCode.FORBIDDEN, HttpResponseStatus.FORBIDDEN);
    }

    public static ClientError missingRole(Role actual, Role required) {
        return forbidden("the request needs the role %s, and the user has the role %s"
                .formatted(
                        required.name().toLowerCase(Locale.ROOT), actual.name().toLowerCase(Locale.ROOT)));
    }

    public static ClientError invalidHttpRequest(HttpResponseStatus httpStatus, String detail) {
        return createError(
                ErrorCode.INVALID_REQUEST, detail, ResponseStatusCode.REQUEST_ERROR_MALFORMED_REQUEST, httpStatus);
    }

    public static ClientError of(Throwable failure) {
        Throwable cause = Futures.unwrap(failure);
        if (!(cause instanceof StratagraphException error)) {
            return ofInternalError(cause);
        }
        if (error instanceof AccessRevokedException) {
            return forbidden(error.getDetail());
        }
        if (error.getCause() instanceof Failure failStep) {
            return new ClientError(
                    error.getCode(),
                    formatMessage(error.getCode(), error.getDetail()),
                    ResponseStatusCode.SERVER_ERROR_FAIL_STEP,
                    HttpResponseStatus.BAD_REQUEST,
                    Map.of(Tokens.STATUS_ATTRIBUTE_FAIL_STEP_MESSAGE, String.valueOf(failStep.getMessage())));
        }
        ResponseStatusCode status = switch (error.getCode()) {
            case RETRYABLE -> ResponseStatusCode.SERVER_ERROR_TEMPORARY;
            case UNKNOWN_OUTCOME -> ResponseStatusCode.SERVER_ERROR;
            case CONSTRAINT_VIOLATION -> ResponseStatusCode.SERVER_ERROR_EVALUATION;
            case INVALID_REQUEST ->
                error instanceof MalformedRequestException
                        ? ResponseStatusCode.REQUEST_ERROR_MALFORMED_REQUEST
                        : ResponseStatusCode.REQUEST_ERROR_INVALID_REQUEST_ARGUMENTS;
        };
        return createError(error.getCode(), error.getDetail(), status, getHttpStatus(error.getCode()));
    }

    private static HttpResponseStatus getHttpStatus(ErrorCode code) {
        return switch (code) {
            case RETRYABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case UNKNOWN_OUTCOME -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
            case CONSTRAINT_VIOLATION -> HttpResponseStatus.CONFLICT;
            case INVALID_REQUEST -> HttpResponseStatus.BAD_REQUEST;
        };
    }

    /** A bug. Its message can hold property values, so only its class and stack trace are logged. */
    private static ClientError ofInternalError(Throwable cause) {
        Throwable redacted = new Throwable(cause.getClass().getName());
        redacted.setStackTrace(cause.getStackTrace());
        LOG.error("A request failed with an internal error", redacted);
        return of(StratagraphException.unknownOutcome("internal error: " + cause));
    }

    private static ClientError createError(
            ErrorCode code, String detail, ResponseStatusCode status, HttpResponseStatus httpStatus) {
        return new ClientError(code, formatMessage(code, detail), status, httpStatus, Map.of());
    }

    private static String formatMessage(ErrorCode code, String detail) {
        return code + ": "
                + (detail.length() > MAX_MESSAGE_LENGTH ? detail.substring(0, MAX_MESSAGE_LENGTH) + "..." : detail);
    }

    /** Returns the error for a session whose transaction may have been committed, so that the client must not repeat it. */
    public ClientError toUnknownOutcome() {
        return code == ErrorCode.RETRYABLE
                ? of(StratagraphException.unknownOutcome(
                        "this request applied nothing, but an earlier commit of its session may have succeeded: "
                                + getDetail()))
                : this;
    }

    /** Returns the message without its prefix. */
    public String getDetail() {
        return message.substring(formatMessage(code, "").length());
    }

    WireResponse toResponse(@Nullable UUID requestId) {
        return new WireResponse(requestId, status, message, attributes, null, false, DriverProfile.UNKNOWN);
    }
}
