package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A GraphBinary request with the positions of its strings, numbers, UUIDs and dates.
 *
 * @param literals in the order of their positions
 */
public record GraphBinaryLiterals(WireRequest request, List<Literal> literals) {
    public static final byte VERSION_BYTE = (byte) 0x81;

    /** The version byte and the request id, after which the requests of one shape are equal but for their literals. */
    public static final int ID_END_OFFSET = 1 + 2 * Long.BYTES;

    /** The bytes in [{@code start}, {@code end}) of the message's array, which follow the type code and the null flag. */
    public record Literal(DataType type, int start, int end, Object value) {}

    /** Reads single literals of one message. */
    public static final class Reader {
        private final GraphBinaryDecoder decoder;

        /** {@code message} must have an array. */
        public Reader(ByteBuf message) {
            this.decoder = new GraphBinaryDecoder(message, GraphBinaryDecoder.REQUEST_TYPES);
        }

        /** Returns the value of {@code type} that starts at {@code position} of the array, or null if it is malformed. */
        public @Nullable Object tryReadLiteral(DataType type, int position) {
            try {
                return decoder.readLiteral(type, position);
            } catch (IOException | RuntimeException _) {
                return null;
            }
        }

        /** Returns where the last literal ended. */
        public int getPosition() {
            return decoder.getPosition();
        }
    }

    /** Decodes {@code message}, which must have an array, with each literal that is a key of {@code replacements} replaced. */
    public static GraphBinaryLiterals decodeRequest(ByteBuf message, Map<Object, Object> replacements) {
        List<Literal> literals = new ArrayList<>();
        GraphBinaryDecoder decoder = new GraphBinaryDecoder(message, GraphBinaryDecoder.REQUEST_TYPES);
        decoder.setLiteralVisitor(literal -> {
            Object value = replacements.getOrDefault(literal.value, literal.value);
            literals.add(new Literal(literal.type, literal.start, literal.end, value));
            return value;
        });
        return new GraphBinaryLiterals(decoder.decodeRequest(), literals);
    }
}
