package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.Tokens;

/** How the bytes of a request are to be read. Several {@link WireFormat}s share each of the first two. */
public enum RequestSyntax {
    GRAPH_BINARY,
    GRAPHSON,

    /** The body of an HTTP request that has only the arguments of a script, and no request id. */
    JSON_ARGUMENTS;

    /** Stands for the id of a request that has none. */
    static final UUID NO_REQUEST_ID = new UUID(0, 0);

    public static RequestSyntax of(WireFormat format) {
        return format instanceof GraphBinaryFormat ? GRAPH_BINARY : GRAPHSON;
    }

    /** Decodes {@code message} without the checks for its driver. Consumes nothing. */
    public WireRequest decodeRequest(ByteBuf message) {
        return switch (this) {
            case GRAPH_BINARY -> GraphBinaryFormat.STANDARD.decodeRequest(message);
            case GRAPHSON -> GraphSonFormat.TYPED.decodeRequest(message);
            case JSON_ARGUMENTS ->
                new WireRequest(
                        NO_REQUEST_ID,
                        Tokens.OPS_EVAL,
                        GraphSonFormat.decodeHttpArguments(message),
                        message.readableBytes());
        };
    }
}
