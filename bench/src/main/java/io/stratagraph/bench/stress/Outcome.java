package io.stratagraph.bench.stress;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How one request ended. {@code detail} is the error, or empty. */
record Outcome(Kind kind, String detail) {
    static final Outcome FINISHED = new Outcome(Kind.FINISHED, "");

    /** Every format has the status within this many bytes from the start of a response. */
    static final int PREFIX_BYTES = 512;

    private static final Pattern ERROR = Pattern.compile(
            "(RETRYABLE|UNKNOWN_OUTCOME|CONSTRAINT_VIOLATION|INVALID_REQUEST): [\\p{Print}&&[^\"]]{0,120}");

    enum Kind {
        FINISHED,
        /** The server sent an error of a documented class. */
        REFUSED,
        /** The client closed the connection, or the server did because the client was not reading. */
        DISCONNECTED,
        /** No response came, or an error without a class. */
        UNANSWERED
    }

    /** Classifies the start of an error response in any format. */
    static Outcome parseError(ByteBuffer prefix) {
        String text = StandardCharsets.ISO_8859_1.decode(prefix).toString();
        Matcher error = ERROR.matcher(text);
        return error.find() ? new Outcome(Kind.REFUSED, error.group()) : new Outcome(Kind.UNANSWERED, text);
    }
}
