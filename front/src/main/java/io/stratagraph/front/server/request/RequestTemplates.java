package io.stratagraph.front.server.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverArgumentCheck;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.wire.GraphBinaryLiterals;
import io.stratagraph.front.server.wire.GraphBinaryLiterals.Literal;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.Slots;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.cache.PreparedQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Binds the plans of one lane's recurring GraphBinary requests straight from their bytes. Confined to the lane's loop.
 *
 * <p>A <b>template</b> is a message with a gap at each literal that the compiler only copies into the plan. All its other bytes
 * are equal in a request that matches, so that request has passed every check that does not depend on those literals. Any other
 * request, and any that would fail, is left to the decoder. See journal/decisions/request-templates.md.
 */
public final class RequestTemplates {
    static final int MAX_MESSAGE_BYTES = 4 << 10;

    /** Bounds the messages of all templates. A plan and its query take up to about 30 times the bytes of their message. */
    static final int MAX_TOTAL_BYTES = 128 << 10;

    /**
     * One miss in an interval is decoded to find its shape. The interval grows by one with each such sample, and starts again
     * with each new template, so shapes that never repeat waste a vanishing share of their time.
     */
    static final int MIN_SAMPLE_INTERVAL = 16;

    private static final int MAX_SAMPLE_INTERVAL = 1_024;
    private static final int SHAPE_COUNTER_COUNT = 1_024;

    /** @param parameterIndexes for each gap. Gaps with the same parameter must hold equal literals */
    private record Template(
            String operation,
            RequestOptions options,
            PreparedQuery prepared,
            List<Integer> parameterIndexes,
            int parameterCount) {}

    private record ParsedMessage(RequestCompiler compiler, List<Literal> literals) {
        PreparedQuery.Sample toSample() {
            return new PreparedQuery.Sample(
                    compiler.getQuery(), literals.stream().map(Literal::value).toList());
        }
    }

    private final long defaultTimeoutMillis;

    /** What a driver may have meant differently is refused, so each has its own templates. */
    private final Map<DriverProfile, TemplateTrie<Template>> tries = new HashMap<>();

    /** The hash of the last shape that was sampled at each index, and how often it was. */
    private final long[] shapeHashes = new long[SHAPE_COUNTER_COUNT];

    private final int[] shapeCounts = new int[SHAPE_COUNTER_COUNT];

    /** At most {@link #MAX_TOTAL_BYTES}. */
    private int totalBytes;

    private int sampleInterval = MIN_SAMPLE_INTERVAL;
    private int missCount;

    public RequestTemplates(long defaultTimeoutMillis) {
        this.defaultTimeoutMillis = defaultTimeoutMillis;
    }

    /** Returns the compiled form of the GraphBinary {@code content}, or null if the caller must decode it. Consumes nothing. */
    public @Nullable RequestCompiler tryBindRequest(ByteBuf content, DriverProfile driver) {
        int byteCount = content.readableBytes();
        if (byteCount > MAX_MESSAGE_BYTES
                || byteCount <= GraphBinaryLiterals.ID_END_OFFSET
                || content.getByte(content.readerIndex()) != GraphBinaryLiterals.VERSION_BYTE) {
            return null;
        }
        // A frame that arrived in several reads is in a direct buffer.
        ByteBuf message = content.hasArray() ? content : Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content));
        RequestCompiler bound = tryMatch(message, driver);
        if (bound == null && ++missCount >= sampleInterval) {
            missCount = 0;
            sampleInterval = Math.min(MAX_SAMPLE_INTERVAL, sampleInterval + 1);
            try {
                sampleMessage(message, driver);
            } catch (RuntimeException | StackOverflowError _) {
                // The request is invalid, or rejects a probe. Compiling it with its own literals tells which.
            }
        }
        return bound;
    }

    private @Nullable RequestCompiler tryMatch(ByteBuf message, DriverProfile driver) {
        TemplateTrie<Template> trie = tries.get(driver);
        if (trie == null) {
            return null;
        }
        List<Object> gapValues = new ArrayList<>();
        Template template = trie.find(
                message.array(),
                getBodyStart(message),
                getEnd(message),
                new GraphBinaryLiterals.Reader(message),
                gapValues);
        if (template == null) {
            return null;
        }
        @Nullable Object[] values = new Object[template.parameterCount];
        for (int gapIndex = 0; gapIndex < gapValues.size(); gapIndex++) {
            int index = template.parameterIndexes.get(gapIndex);
            if (values[index] != null && !gapValues.get(gapIndex).equals(values[index])) {
                return null;
            }
            values[index] = gapValues.get(gapIndex);
        }
        QueryPlan plan = template.prepared.tryBindPlan(values);
        if (plan == null) {
            return null;
        }
        int idIndex = message.readerIndex() + 1;
        UUID id = new UUID(message.getLong(idIndex), message.getLong(idIndex + Long.BYTES));
        return new RequestCompiler(
                new WireRequest(id, template.operation, Map.of(), message.readableBytes()),
                template.prepared.getQuery(),
                template.options,
                plan);
    }

    private void sampleMessage(ByteBuf message, DriverProfile driver) {
        ParsedMessage parsed = parseMessage(message, driver, Map.of());
        if (!isCacheable(parsed.compiler)) {
            return;
        }
        List<Object> opaqueValues = parsed.toSample().findOpaqueValues();
        List<Literal> gaps = parsed.literals.stream()
                .filter(literal -> opaqueValues.contains(literal.value()))
                .toList();
        List<Integer> parameterIndexes =
                gaps.stream().map(gap -> opaqueValues.indexOf(gap.value())).toList();
        if (!countShape(hashShape(message, gaps) + parameterIndexes.hashCode())) {
            return;
        }
        RequestOptions options = parsed.compiler.getOptions();
        PreparedQuery prepared = PreparedQuery.tryPrepare(
                opaqueValues,
                probes -> parseMessage(message, driver, probes).toSample(),
                options.materializesProperties());
        if (prepared == null) {
            return;
        }
        if (totalBytes + message.readableBytes() > MAX_TOTAL_BYTES) {
            // The templates that are still in use return within a few samples.
            tries.clear();
            Arrays.fill(shapeCounts, 0);
            totalBytes = 0;
        }
        totalBytes += message.readableBytes();
        sampleInterval = MIN_SAMPLE_INTERVAL;
        Template template = new Template(
                parsed.compiler.getMessage().operation(), options, prepared, parameterIndexes, opaqueValues.size());
        tries.computeIfAbsent(driver, _ -> new TemplateTrie<>())
                .put(message.array(), getBodyStart(message), getEnd(message), gaps, template);
    }

    private ParsedMessage parseMessage(ByteBuf message, DriverProfile driver, Map<Object, Object> replacements) {
        GraphBinaryLiterals decoded = GraphBinaryLiterals.decodeRequest(message, replacements);
        WireRequest request = decoded.request();
        WireRequest checked =
                request.withArguments(DriverArgumentCheck.checkArguments(request.arguments(), driver, true));
        return new ParsedMessage(new RequestCompiler(checked, defaultTimeoutMillis), decoded.literals());
    }

    private static boolean isCacheable(RequestCompiler compiler) {
        WireRequest message = compiler.getMessage();
        // A session reads the arguments of its requests, and an idempotency key needs a digest of the literals.
        if (message.arguments().containsKey(Tokens.ARGS_SESSION)
                || compiler.getOptions().idempotencyKey() != null) {
            return false;
        }
        // With a range, or a collection that is used often, a short script has a large plan.
        Query query = compiler.getQuery();
        return !(message.arguments().get(Tokens.ARGS_GREMLIN) instanceof String script && script.contains(".."))
                && query.getBindings().values().stream()
                        .noneMatch(value -> value instanceof Collection || value instanceof Map);
    }

    /** Returns whether to prepare the shape now, which is whenever its count of samples reaches a power of two above 1. */
    private boolean countShape(long hash) {
        int index = Math.floorMod(hash, SHAPE_COUNTER_COUNT);
        int count = shapeHashes[index] == hash ? shapeCounts[index] + 1 : 1;
        shapeHashes[index] = hash;
        shapeCounts[index] = count;
        return count > 1 && Integer.bitCount(count) == 1;
    }

    private static long hashShape(ByteBuf message, List<Literal> gaps) {
        long hash = 0;
        int position = getBodyStart(message);
        for (Literal gap : gaps) {
            hash = Slots.hash(hash + Slots.hash(message.array(), position, gap.start() - position));
            position = gap.end();
        }
        return Slots.hash(hash + Slots.hash(message.array(), position, getEnd(message) - position));
    }

    private static int getBodyStart(ByteBuf message) {
        return message.arrayOffset() + message.readerIndex() + GraphBinaryLiterals.ID_END_OFFSET;
    }

    private static int getEnd(ByteBuf message) {
        return message.arrayOffset() + message.writerIndex();
    }
}
