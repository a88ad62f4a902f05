package io.stratagraph.front.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.operation.AdminOperation;
import io.stratagraph.front.operation.JsonEncoding;
import io.stratagraph.front.operation.Role;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.protocol.admin.AdminMethod;
import io.stratagraph.protocol.admin.Json;
import io.stratagraph.runtime.work.RequestContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Creates operator commands whose request and response are records in JSON with snake-case names. */
public final class JsonOperation {
    private JsonOperation() {}

    /** Creates a command that ignores the request body. */
    public static <R> AdminOperation of(
            AdminMethod<Void, R> method, Role requiredRole, Supplier<CompletableFuture<R>> handler) {
        return createOperation(method, requiredRole, (_, _) -> handler.get());
    }

    /** Creates a command whose request must have every component of its record. */
    public static <Q extends Record, R> AdminOperation of(
            AdminMethod<Q, R> method, Role requiredRole, Function<Q, CompletableFuture<R>> handler) {
        return createOperation(
                method,
                requiredRole,
                (body, _) -> handler.apply(parseRequest(method.name(), body, method.requestType())));
    }

    /** Like {@link #of}. {@code handler} also gets a check that throws once the client has disconnected, to run before each change. */
    public static <Q extends Record, R> AdminOperation ofCancellable(
            AdminMethod<Q, R> method, Role requiredRole, BiFunction<Q, Runnable, CompletableFuture<R>> handler) {
        return ofContext(method, requiredRole, (request, context) -> handler.apply(request, context::throwIfCancelled));
    }

    /** Like {@link #of}. {@code handler} also gets the context of the request. */
    public static <Q extends Record, R> AdminOperation ofContext(
            AdminMethod<Q, R> method, Role requiredRole, BiFunction<Q, RequestContext, CompletableFuture<R>> handler) {
        return createOperation(
                method,
                requiredRole,
                (body, context) -> handler.apply(parseRequest(method.name(), body, method.requestType()), context));
    }

    /** Like the other {@code ofCancellable}, for a command that ignores the request body. */
    public static <R> AdminOperation ofCancellable(
            AdminMethod<Void, R> method, Role requiredRole, Function<Runnable, CompletableFuture<R>> handler) {
        return createOperation(method, requiredRole, (_, context) -> handler.apply(context::throwIfCancelled));
    }

    /** Like {@code ofCancellable}, for a command of which only the response is JSON. */
    static <R> AdminOperation ofText(
            AdminMethod<String, R> method,
            Role requiredRole,
            BiFunction<String, Runnable, CompletableFuture<R>> handler) {
        return createOperation(
                method,
                requiredRole,
                (body, context) ->
                        handler.apply(UnicodeText.decodeUtf8(body, 0, body.length), context::throwIfCancelled));
    }

    private static <R> AdminOperation createOperation(
            AdminMethod<?, R> method,
            Role requiredRole,
            BiFunction<byte[], RequestContext, CompletableFuture<R>> handler) {
        return new AdminOperation(
                method.name(),
                requiredRole,
                (body, context) -> handler.apply(body, context).thenApply(Json::toBytes));
    }

    private static <Q> Q parseRequest(String name, byte[] request, Class<Q> requestType) {
        JsonEncoding.requireUtf8(Unpooled.wrappedBuffer(request));
        Q value;
        try {
            value = Json.MAPPER
                    .readerFor(requestType)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(request);
        } catch (IOException e) {
            throw e.getCause() instanceof StratagraphException refusal
                    ? refusal
                    : StratagraphException.invalidRequest(
                            "Malformed request for operation=%s: %s".formatted(name, e.getMessage()));
        }
        if (value == null) {
            throw StratagraphException.invalidRequest("The request for operation=%s is null".formatted(name));
        }
        return value;
    }
}
