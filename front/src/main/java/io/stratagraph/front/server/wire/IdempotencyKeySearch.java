package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.query.language.Query;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the idempotency key of a message by its bytes, since the decoder or the parser may refuse it. */
public final class IdempotencyKeySearch {
    private static final ByteBuf KEY_NAME = Unpooled.copiedBuffer(Query.IDEMPOTENCY_KEY, StandardCharsets.US_ASCII);
    private static final int MAX_MATCH_COUNT = 4;

    /** A key of the greatest length, with every character escaped. */
    private static final int MAX_KEY_BYTES = 8 << 10;

    /** As in {@link SessionIdSearch}: the type code of GraphBinary, or the separator of JSON. */
    private static final Pattern ARGUMENT = Pattern.compile("(?=[\\x01-\\x03\\x0c]\\x00)|(?<json>\"\\s*+[:,])");

    /** The rest of a script's {@code with('idempotencyKey', key)}, whose quotes JSON may have escaped. */
    private static final Pattern SCRIPT_OPTION = Pattern.compile(
            "\\\\?['\"]\\s*+,\\s*+(?:\\\\?['\"](?<text>[^'\"\\\\]*+)|(?<integer>-?\\d++)|(?<binding>\\w++))");

    private IdempotencyKeySearch() {}

    /** Returns the strings that may be the key of {@code message}. Consumes nothing. */
    public static List<String> findKeys(ByteBuf message) {
        // Most messages have no key, and allocate nothing here.
        if (ByteBufUtil.indexOf(KEY_NAME, message) < 0) {
            return List.of();
        }
        return sliceAfterMatches(message, Query.IDEMPOTENCY_KEY)
                .flatMap(rest -> Stream.concat(readArgument(rest), readScriptOption(rest, message)))
                .distinct()
                .toList();
    }

    /** Returns the bytes that follow each of the first occurrences of {@code name}. */
    private static Stream<ByteBuf> sliceAfterMatches(ByteBuf message, String name) {
        ByteBuf needle = Unpooled.wrappedBuffer(name.getBytes(StandardCharsets.US_ASCII));
        return Stream.iterate(skipMatch(message, needle), rest -> rest != null, rest -> skipMatch(rest, needle))
                .limit(MAX_MATCH_COUNT)
                .map(rest -> rest.slice(0, Math.min(MAX_KEY_BYTES, rest.readableBytes())));
    }

    private static @Nullable ByteBuf skipMatch(ByteBuf bytes, ByteBuf needle) {
        int index = ByteBufUtil.indexOf(needle, bytes);
        int end = index + needle.readableBytes();
        return index < 0 ? null : bytes.slice(end, bytes.writerIndex() - end);
    }

    private static Stream<String> readArgument(ByteBuf rest) {
        Matcher matcher = ARGUMENT.matcher(rest.toString(StandardCharsets.ISO_8859_1));
        return matcher.lookingAt()
                ? Stream.ofNullable(SessionIdSearch.tryDecodeValue(
                        rest.slice(matcher.end(), rest.readableBytes() - matcher.end()), matcher.start("json") >= 0))
                : Stream.empty();
    }

    private static Stream<String> readScriptOption(ByteBuf rest, ByteBuf message) {
        Matcher matcher = SCRIPT_OPTION.matcher(rest.toString(StandardCharsets.UTF_8));
        if (!matcher.lookingAt()) {
            return Stream.empty();
        }
        String binding = matcher.group("binding");
        if (binding == null) {
            return Stream.of(matcher.group(matcher.start("text") >= 0 ? "text" : "integer"));
        }
        // A name is quoted in JSON, and follows its length in GraphBinary.
        return Stream.of("\"", "\0" + (char) binding.length())
                .flatMap(prefix -> sliceAfterMatches(message, prefix + binding))
                .flatMap(IdempotencyKeySearch::readArgument);
    }
}
