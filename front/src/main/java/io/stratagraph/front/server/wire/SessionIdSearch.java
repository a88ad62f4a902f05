package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the session of a message that cannot be decoded, by the bytes of its {@code session} argument. A query can
 * contain the same bytes, so the result may have further strings.
 */
public final class SessionIdSearch {
    private static final int MAX_MATCH_COUNT = 16;

    /** In GraphBinary, a string's type code and length follow the name. In JSON, the name is a member or a map's item. */
    private static final Pattern SESSION_ARGUMENT = Pattern.compile(
            "session(?:\\x03\\x00{3}(?<length>\\x00.|\\x01\\x00)"
                    + "|\"\\s*+[:,]\\s*+(?:\\{[^}]{0,40}\"@value\"\\s*+:\\s*+)?\"(?<text>[^\"]{1,256})\")",
            Pattern.DOTALL);

    private SessionIdSearch() {}

    public static Set<String> findSessionIds(ByteBuf message) {
        SequencedSet<String> ids = new LinkedHashSet<>();
        ByteBuf bytes = message.slice();
        Matcher matcher = SESSION_ARGUMENT.matcher(new ByteCharacters(bytes));
        while (matcher.find()) {
            boolean isText = matcher.start("text") >= 0;
            int start = isText ? matcher.start("text") : matcher.end();
            int end = isText ? matcher.end("text") : start + bytes.getUnsignedShort(matcher.start("length"));
            // The argument precedes or follows the query, so the first and the last match are kept.
            if (ids.size() == MAX_MATCH_COUNT) {
                ids.removeLast();
            }
            ids.add(bytes.toString(start, Math.min(end, bytes.capacity()) - start, StandardCharsets.UTF_8));
        }
        return ids;
    }

    /** One character per byte. The message may exceed the size limit, so it is not copied. */
    private record ByteCharacters(ByteBuf bytes) implements CharSequence {
        @Override
        public int length() {
            return bytes.capacity();
        }

        @Override
        public char charAt(int index) {
            return (char) bytes.getUnsignedByte(index);
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return new ByteCharacters(bytes.slice(start, end - start));
        }

        @Override
        public String toString() {
            return bytes.toString(StandardCharsets.ISO_8859_1);
        }
    }
}
