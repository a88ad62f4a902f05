package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.stratagraph.model.codec.ByteReader;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads single literals of one message, at any positions of its array. */
public final class LiteralReader {
    private final ByteBuf message;
    private final byte[] bytes;
    private final int end;
    private @Nullable GraphBinaryDecoder decoder;
    private @Nullable UUID requestId;
    private long scriptEnd = -1;
    private int position;

    /** {@code message} must have an array. */
    public LiteralReader(ByteBuf message) {
        this.message = message;
        this.bytes = message.array();
        this.end = message.arrayOffset() + message.writerIndex();
    }

    /** Returns the value of {@code form} at {@code start}, or null if there is none. A {@link Literal.Frame} is its own value. */
    public @Nullable Object tryReadLiteral(Literal.Form form, int start) {
        if (form instanceof Literal.Binary binary) {
            return tryReadBinary(binary, start);
        }
        if (form instanceof TextForm text) {
            position = text.findEnd(bytes, start, end);
            return text.tryParse(bytes, start, position);
        }
        return tryReadFrame((Literal.Frame) form, start) ? form : null;
    }

    /** Returns where the last literal ended. */
    public int getPosition() {
        return position;
    }

    /** Returns the id of the message, after all its literals were read. */
    public UUID getRequestId(RequestSyntax syntax) {
        int index = message.readerIndex() + 1;
        return switch (syntax) {
            case GRAPH_BINARY -> new UUID(message.getLong(index), message.getLong(index + Long.BYTES));
            case GRAPHSON -> Objects.requireNonNull(requestId);
            case JSON_ARGUMENTS -> RequestSyntax.NO_REQUEST_ID;
        };
    }

    private @Nullable Object tryReadBinary(Literal.Binary form, int start) {
        decoder = decoder == null ? new GraphBinaryDecoder(message, GraphBinaryDecoder.REQUEST_TYPES) : decoder;
        try {
            Object value = decoder.readLiteral(form.type(), start);
            position = decoder.getPosition();
            return value;
        } catch (IOException | RuntimeException _) {
            return null;
        }
    }

    private boolean tryReadFrame(Literal.Frame frame, int start) {
        return switch (frame) {
            case REQUEST_ID -> {
                requestId = (UUID) tryReadLiteral(TextForm.UUID_TEXT, start);
                yield requestId != null;
            }
            case SCRIPT_LENGTH -> {
                position = start + Integer.BYTES;
                scriptEnd = position > end ? -1 : (long) position + new ByteReader(bytes, start, end - start).readInt();
                yield position <= end;
            }
            case SCRIPT_END -> {
                position = start;
                yield start == scriptEnd;
            }
        };
    }
}
