package io.stratagraph.front.server.request;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverArgumentCheck;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.wire.Literal;
import io.stratagraph.front.server.wire.LiteralReader;
import io.stratagraph.front.server.wire.MessageLiterals;
import io.stratagraph.front.server.wire.RequestSyntax;
import io.stratagraph.front.server.wire.TextForm;
import io.stratagraph.front.server.wire.WireRequest;
import io.stratagraph.model.Slots;
import io.stratagraph.query.language.Query;
import io.stratagraph.query.plan.QueryPlan;
import io.stratagraph.query.plan.cache.PreparedQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * Binds the plans of one lane's recurring requests straight from their bytes. Confined to the lane's loop.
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
    private static final int MAX_COLLECTION_USE_COUNT = 2;
    private static final int SHAPE_COUNTER_COUNT = 1_024;

    /** @param parameterIndexes for each gap, or -1 for a {@link Literal.Frame}. Gaps with the same parameter must hold equal literals */
    @SuppressWarnings("ArrayRecordComponent") // Templates are never compared.
    private record Template(
            String operation,
            RequestOptions options,
            PreparedQuery prepared,
            int[] parameterIndexes,
            int parameterCount) {}

    private final long defaultTimeoutMillis;

    /** What a driver may have meant differently is refused, so each has its own templates. */
    private final EnumMap<RequestSyntax, Map<DriverProfile, TemplateTrie<Template>>> tries =
            new EnumMap<>(RequestSyntax.class);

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

    /** Returns the compiled form of {@code content}, or null if the caller must decode it. Consumes nothing. */
    public @Nullable RequestCompiler tryBindRequest(RequestSyntax syntax, ByteBuf content, DriverProfile driver) {
        if (content.readableBytes() > MAX_MESSAGE_BYTES) {
            return null;
        }
        // A frame that arrived in several reads is in a direct buffer.
        ByteBuf message = content.hasArray() ? content : Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content));
        if (MessageLiterals.findBodyStart(syntax, message) < 0) {
            return null;
        }
        RequestCompiler bound = tryMatch(syntax, message, driver);
        if (bound == null && ++missCount >= sampleInterval) {
            missCount = 0;
            sampleInterval = Math.min(MAX_SAMPLE_INTERVAL, sampleInterval + 1);
            try {
                sampleMessage(syntax, message, driver);
            } catch (RuntimeException | StackOverflowError _) {
                // The request is invalid, or rejects a probe. Compiling it with its own literals tells which.
            }
        }
        return bound;
    }

    private @Nullable RequestCompiler tryMatch(RequestSyntax syntax, ByteBuf message, DriverProfile driver) {
        TemplateTrie<Template> trie = getTries(syntax).get(driver);
        if (trie == null) {
            return null;
        }
        List<Object> gapValues = new ArrayList<>();
        LiteralReader reader = new LiteralReader(message);
        Template template = trie.find(
                message.array(),
                MessageLiterals.findBodyStart(syntax, message),
                MessageLiterals.getEnd(message),
                reader,
                gapValues);
        if (template == null) {
            return null;
        }
        @Nullable Object[] values = new Object[template.parameterCount];
        for (int gapIndex = 0; gapIndex < gapValues.size(); gapIndex++) {
            int index = template.parameterIndexes[gapIndex];
            if (index < 0) {
                continue;
            }
            if (values[index] != null && !gapValues.get(gapIndex).equals(values[index])) {
                return null;
            }
            values[index] = gapValues.get(gapIndex);
        }
        QueryPlan plan = template.prepared.tryBindPlan(values);
        if (plan == null) {
            return null;
        }
        return new RequestCompiler(
                new WireRequest(reader.getRequestId(syntax), template.operation, Map.of(), message.readableBytes()),
                template.prepared.getQuery(),
                template.options,
                plan);
    }

    private Map<DriverProfile, TemplateTrie<Template>> getTries(RequestSyntax syntax) {
        return tries.computeIfAbsent(syntax, _ -> new HashMap<>());
    }

    private void sampleMessage(RequestSyntax syntax, ByteBuf message, DriverProfile driver) {
        MessageLiterals literals = new MessageLiterals(syntax, message);
        RequestCompiler compiler = createCompiler(syntax, literals.getRequest(), driver);
        // A queryId replaces the id that such a request would be given.
        if (!isCacheable(compiler)
                || (syntax == RequestSyntax.JSON_ARGUMENTS
                        && compiler.getMessage().arguments().containsKey(OptionNames.QUERY_ID))) {
            return;
        }
        List<Object> opaqueValues = createSample(compiler, literals, Map.of()).findOpaqueValues();
        List<Literal> gaps = literals.findGaps(opaqueValues);
        if (gaps == null) {
            return;
        }
        int[] parameterIndexes =
                gaps.stream().mapToInt(gap -> opaqueValues.indexOf(gap.value())).toArray();
        int bodyStart = MessageLiterals.findBodyStart(syntax, message);
        if (!countShape(hashShape(message, bodyStart, gaps) + Arrays.hashCode(parameterIndexes))) {
            return;
        }
        RequestOptions options = compiler.getOptions();
        PreparedQuery prepared = PreparedQuery.tryPrepare(
                opaqueValues,
                probes ->
                        createSample(createCompiler(syntax, literals.decodeRequest(probes), driver), literals, probes),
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
                compiler.getMessage().operation(), options, prepared, parameterIndexes, opaqueValues.size());
        getTries(syntax)
                .computeIfAbsent(driver, _ -> new TemplateTrie<>())
                .put(message.array(), bodyStart, MessageLiterals.getEnd(message), gaps, template);
    }

    private RequestCompiler createCompiler(RequestSyntax syntax, WireRequest request, DriverProfile driver) {
        Map<?, ?> arguments =
                DriverArgumentCheck.checkArguments(request.arguments(), driver, syntax == RequestSyntax.GRAPH_BINARY);
        return new RequestCompiler(request.withArguments(arguments), defaultTimeoutMillis);
    }

    private static PreparedQuery.Sample createSample(
            RequestCompiler compiler, MessageLiterals literals, Map<Object, Object> replacements) {
        return new PreparedQuery.Sample(
                compiler.getQuery(),
                literals.getLiterals().stream()
                        .map(literal -> replacements.getOrDefault(literal.value(), literal.value()))
                        .toList());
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
                && query.getBindings().entrySet().stream()
                        .noneMatch(binding ->
                                (binding.getValue() instanceof Collection || binding.getValue() instanceof Map)
                                        && Collections.frequency(query.getBindingUses(), binding.getKey())
                                                > MAX_COLLECTION_USE_COUNT);
    }

    /** Returns whether to prepare the shape now, which is whenever its count of samples reaches a power of two above 1. */
    private boolean countShape(long hash) {
        int index = Math.floorMod(hash, SHAPE_COUNTER_COUNT);
        int count = shapeHashes[index] == hash ? shapeCounts[index] + 1 : 1;
        shapeHashes[index] = hash;
        shapeCounts[index] = count;
        return count > 1 && Integer.bitCount(count) == 1;
    }

    private static long hashShape(ByteBuf message, int bodyStart, List<Literal> gaps) {
        long hash = 0;
        int position = bodyStart;
        for (Literal gap : gaps) {
            hash = Slots.hash(hash + Slots.hash(message.array(), position, gap.start() - position));
            hash += gap.form() instanceof TextForm form ? form.ordinal() : 0;
            position = gap.end();
        }
        return Slots.hash(hash + Slots.hash(message.array(), position, MessageLiterals.getEnd(message) - position));
    }
}
