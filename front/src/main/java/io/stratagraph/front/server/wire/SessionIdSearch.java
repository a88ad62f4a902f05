package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the session of a message that cannot be decoded, by the bytes of its {@code session} argument. A query can
 * contain the same bytes, so the result may have further strings.
 */
public final class SessionIdSearch {
    private static final int MAX_MATCH_COUNT = 16;

    /** An id of the greatest length, with every character escaped. */
    public static final int MAX_ID_BYTES = 2 << 10;

    /** In GraphBinary, the type code of an integer, a string or a UUID follows the name. In JSON, it is a member or a map's item. */
    private static final Pattern SESSION_ARGUMENT =
            Pattern.compile("session(?:(?=[\\x01-\\x03\\x0c]\\x00)|(?<json>\"\\s*+[:,]))");

    private static final Pattern MANAGED_ARGUMENT =
            Pattern.compile("manageTransaction(?:\\x27\\x00\\x01|\"\\s*+[:,]\\s*+true)");

    /** Each space stands for white space, which JSON may have escaped. */
    private static final Pattern BEGIN_CALL = Pattern.compile("tx \\( \\) \\. begin".replace(" ", "[\\s\\\\nrt]*+"));

    private static final Pattern COMMIT_NAME = Pattern.compile("commit");

    private static final ByteBuf SESSION_NAME = Unpooled.copiedBuffer("session", StandardCharsets.US_ASCII);

    private static final Pattern PROCESSOR_MEMBER = Pattern.compile("\"processor\"\\s*+:");

    private SessionIdSearch() {}

    /** Returns whether {@code prefix} includes the processor of its message, and names no session. JSON may have that member last. */
    public static boolean showsSessionlessProcessor(WireFormat format, ByteBuf prefix) {
        return !mentionsSession(prefix)
                && (!(format instanceof GraphSonFormat)
                        || PROCESSOR_MEMBER
                                .matcher(new ByteCharacters(prefix.slice()))
                                .find());
    }

    /** Returns false if {@code bytes} certainly name no session. */
    public static boolean mentionsSession(ByteBuf bytes) {
        return ByteBufUtil.indexOf(SESSION_NAME, bytes) >= 0;
    }

    public static Set<String> findSessionIds(ByteBuf message) {
        ByteBuf bytes = message.slice();
        List<MatchResult> matches = new ArrayList<>();
        for (Matcher matcher = SESSION_ARGUMENT.matcher(new ByteCharacters(bytes)); matcher.find(); ) {
            // The argument precedes or follows the query, so the first and the last match are kept.
            if (matches.size() == MAX_MATCH_COUNT) {
                matches.removeLast();
            }
            matches.add(matcher.toMatchResult());
        }
        Set<String> ids = new LinkedHashSet<>();
        for (MatchResult match : matches) {
            ByteBuf value = bytes.slice(match.end(), Math.min(MAX_ID_BYTES, bytes.capacity() - match.end()));
            String id = tryDecodeValue(value, match.start("json") >= 0);
            if (id != null) {
                ids.add(id);
            }
        }
        return ids;
    }

    /** Returns the text of the value at the start of {@code bytes}, or null if they are no value. */
    private static @Nullable String tryDecodeValue(ByteBuf bytes, boolean isJson) {
        try {
            Object value = isJson
                    ? GraphSonDecoder.decodeFirstValue(bytes)
                    : new GraphBinaryDecoder(bytes, GraphBinaryDecoder.HEADER_TYPES).readQualifiedValue();
            return value == null ? null : value.toString();
        } catch (IOException | RuntimeException _) {
            return null;
        }
    }

    /** Returns whether {@code message}, which has bytecode or else a script, would probably have begun a transaction. */
    public static boolean mayOpenTransaction(ByteBuf message, boolean isBytecode) {
        CharSequence characters = new ByteCharacters(message.slice());
        return isBytecode ? !MANAGED_ARGUMENT.matcher(characters).find() : mayBeginTransaction(characters);
    }

    /** Returns whether {@code message}, which has bytecode or a script, names a commit. */
    public static boolean mentionsCommit(ByteBuf message) {
        return COMMIT_NAME.matcher(new ByteCharacters(message.slice())).find();
    }

    /** Returns whether {@code script}, which need not be valid, calls {@code g.tx().begin()}. */
    public static boolean mayBeginTransaction(CharSequence script) {
        return BEGIN_CALL.matcher(script).find();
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
