package io.stratagraph.front.server.wire;

import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;

/** A scalar of a request, in the bytes [{@code start}, {@code end}) of the message's array. */
public record Literal(Form form, int start, int end, Object value) {
    /** How the bytes stand for the value. */
    public sealed interface Form permits Binary, Frame, TextForm {}

    /** A GraphBinary value, without its type code and its null flag. */
    public record Binary(DataType type) implements Form {}

    /** The parts of a message that vary although they are no literal of its query. */
    public enum Frame implements Form {
        /** The request id of a JSON message, as a {@link TextForm#UUID_TEXT}. */
        REQUEST_ID,

        /** The length that precedes a script in GraphBinary. */
        SCRIPT_LENGTH,

        /** No bytes, at the position where that length says that the script ends. */
        SCRIPT_END
    }
}
