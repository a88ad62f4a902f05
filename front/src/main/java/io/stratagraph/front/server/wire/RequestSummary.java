package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.stratagraph.query.language.Statement;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * What refusing a request takes, at a small part of the cost of decoding it.
 *
 * @param mayWrite false only if the message has the name of no mutating step, as bytecode or in a script
 */
public record RequestSummary(UUID id, boolean mayWrite) {
    private static final int VERSION_BYTE = 0x81;
    private static final int OPERATION_OFFSET = 1 + 2 * Long.BYTES;

    /** Returns null if the GraphBinary {@code message} has no valid header or may concern a session. */
    static @Nullable RequestSummary summarizeGraphBinary(ByteBuf message) {
        // The JVM searches a string with vector instructions.
        String bytes = message.toString(StandardCharsets.ISO_8859_1);
        if (bytes.length() < OPERATION_OFFSET
                || bytes.charAt(0) != VERSION_BYTE
                || bytes.contains(Tokens.ARGS_SESSION)) {
            return null;
        }
        boolean mayWrite = false;
        for (String step : Statement.MUTATING_STEPS) {
            mayWrite = mayWrite || bytes.contains(step);
        }
        int idIndex = message.readerIndex() + 1;
        return new RequestSummary(new UUID(message.getLong(idIndex), message.getLong(idIndex + Long.BYTES)), mayWrite);
    }
}
