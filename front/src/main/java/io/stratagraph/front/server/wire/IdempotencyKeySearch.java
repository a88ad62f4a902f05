package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.language.QueryLimits;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.strategy.TraversalStrategyProxy;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/** Finds the idempotency key of a request that the decoder or the parser may refuse. A key that is named but not read is {@link Keys#UNKNOWN}. */
public final class IdempotencyKeySearch {
    /** The keys that a request may have. Unless {@code isComplete}, it may have any other too. */
    public record Keys(List<String> values, boolean isComplete) {
        public static final Keys NONE = new Keys(List.of(), true);
        public static final Keys UNKNOWN = new Keys(List.of(), false);

        /** Takes the values of options and arguments, of which null stands for an absent one. */
        public static Keys of(Stream<?> values) {
            List<String> texts = values.filter(Objects::nonNull)
                    .map(value -> value instanceof Bytecode.Binding<?> binding ? binding.value() : value)
                    .map(String::valueOf)
                    .distinct()
                    .limit(MAX_KEY_COUNT + 1)
                    .toList();
            return texts.size() > MAX_KEY_COUNT ? UNKNOWN : new Keys(texts, true);
        }
    }

    private static final int MAX_KEY_COUNT = 4;
    private static final ByteBuf KEY_NAME = Unpooled.copiedBuffer(Query.IDEMPOTENCY_KEY, StandardCharsets.US_ASCII);

    /** Matches each occurrence of the name in a script. A group is set only for a string without escapes, or a variable. */
    private static final Pattern SCRIPT_OPTION = Pattern.compile(Query.IDEMPOTENCY_KEY
            + "(?:['\"]\\s*+,\\s*+(?:(?<quote>['\"])(?<text>[^'\"\\\\]*+)\\k<quote>|(?<variable>\\w++))\\s*+\\))?");

    private IdempotencyKeySearch() {}

    /** Decodes the whole {@code message} without the checks of its driver. {@code format} is null for the JSON arguments of HTTP. */
    public static Keys findKeys(@Nullable WireFormat format, ByteBuf message) {
        // No release has accepted a larger message.
        if (message.readableBytes() > QueryLimits.MAX_REQUEST_BYTES || ByteBufUtil.indexOf(KEY_NAME, message) < 0) {
            return Keys.NONE;
        }
        try {
            return findKeys(
                    format == null
                            ? GraphSonFormat.decodeHttpArguments(message)
                            : format.decodeRequest(message, DriverProfile.UNKNOWN)
                                    .arguments());
        } catch (StratagraphException | OutOfMemoryError | StackOverflowError _) {
            return Keys.UNKNOWN;
        }
    }

    /** Must precede the parsing of {@code arguments}, which changes their bytecode. */
    public static Keys findKeys(Map<?, ?> arguments) {
        Stream.Builder<@Nullable Object> values = Stream.builder();
        values.add(arguments.get(Query.IDEMPOTENCY_KEY));
        Object gremlin = arguments.get(Tokens.ARGS_GREMLIN);
        if (gremlin instanceof Bytecode bytecode) {
            bytecode.getSourceInstructions().forEach(source -> addOptions(source, values));
        } else if (gremlin instanceof String script && script.contains(Query.IDEMPOTENCY_KEY)) {
            Map<?, ?> bindings = arguments.get(Tokens.ARGS_BINDINGS) instanceof Map<?, ?> map ? map : Map.of();
            for (Matcher option = SCRIPT_OPTION.matcher(script); option.find(); ) {
                String variable = option.group("variable");
                Object value = variable == null ? option.group("text") : bindings.get(variable);
                if (value == null) {
                    return Keys.UNKNOWN;
                }
                values.add(value);
            }
        }
        return Keys.of(values.build());
    }

    private static void addOptions(Bytecode.Instruction source, Stream.Builder<@Nullable Object> values) {
        List<Object> arguments = Arrays.asList(source.getArguments());
        if (arguments.size() == 2 && Query.IDEMPOTENCY_KEY.equals(arguments.getFirst())) {
            values.add(arguments.getLast());
        }
        for (Object argument : arguments) {
            if (argument instanceof TraversalStrategyProxy<?> strategy) {
                values.add(strategy.getConfiguration().getProperty(Query.IDEMPOTENCY_KEY));
            }
        }
    }
}
