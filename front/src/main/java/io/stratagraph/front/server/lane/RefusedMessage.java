package io.stratagraph.front.server.lane;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.request.RequestCompiler;
import io.stratagraph.front.server.session.SessionKey;
import io.stratagraph.front.server.wire.IdempotencyKeySearch;
import io.stratagraph.front.server.wire.IdempotencyKeySearch.Keys;
import io.stratagraph.front.server.wire.SessionIdSearch;
import io.stratagraph.front.server.wire.WireFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * What the sessions must learn of a message that is refused before its dispatch.
 *
 * @param sessionIds the sessions to which it may belong
 * @param opensTransaction whether it would have begun a transaction if its session had none
 * @param mayCommit false if it is certainly no commit
 * @param keys the idempotency keys that it may have
 */
public record RefusedMessage(List<String> sessionIds, boolean opensTransaction, boolean mayCommit, Keys keys) {
    public RefusedMessage withSessionIds(List<String> newSessionIds) {
        return new RefusedMessage(newSessionIds, opensTransaction, mayCommit, keys);
    }

    /** Returns this with the idempotency keys of {@code message}, which must be whole. */
    public RefusedMessage withKeysOf(@Nullable WireFormat format, ByteBuf message) {
        return new RefusedMessage(
                sessionIds, opensTransaction, mayCommit, IdempotencyKeySearch.findKeys(format, message));
    }

    /** Searches the bytes of {@code message}, which may be incomplete. {@code format} is null for the JSON arguments of HTTP. */
    public static RefusedMessage searchMessage(@Nullable WireFormat format, ByteBuf message) {
        boolean isBytecode =
                format != null && format.decodeHeader(message).operation().equals(Tokens.OPS_BYTECODE);
        return new RefusedMessage(
                SessionIdSearch.findSessionIds(message).stream()
                        .filter(id -> id.length() <= SessionKey.MAX_ID_LENGTH)
                        .toList(),
                SessionIdSearch.mayOpenTransaction(message, isBytecode),
                // A commit in bytecode has no statements, so even its prefix names it.
                !isBytecode || SessionIdSearch.mentionsCommit(message),
                Keys.NONE);
    }

    public static RefusedMessage of(RequestCompiler compiler) {
        Object sessionId = compiler.getMessage().arguments().get(Tokens.ARGS_SESSION);
        return new RefusedMessage(
                Stream.ofNullable(sessionId).map(Object::toString).toList(),
                compiler.opensTransaction(),
                compiler.mayCommit(),
                Keys.NONE);
    }
}
