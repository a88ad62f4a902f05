package io.stratagraph.front.operation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.stratagraph.model.StratagraphException;
import java.nio.charset.StandardCharsets;

/** Checks the bytes of a JSON request. Jackson accepts overlong sequences, and replaces what is malformed in UTF-16. */
public final class JsonEncoding {
    private JsonEncoding() {}

    /** Throws {@code INVALID_REQUEST} unless {@code json} is UTF-8. Consumes nothing. */
    public static void requireUtf8(ByteBuf json) {
        // Jackson detects UTF-16 and UTF-32 by a zero among the first 4 bytes.
        if (json.bytesBefore(Math.min(Integer.BYTES, json.readableBytes()), (byte) 0) >= 0
                || !ByteBufUtil.isText(json, StandardCharsets.UTF_8)) {
            throw StratagraphException.invalidRequest("the JSON text is not valid UTF-8; convert its encoding");
        }
    }
}
