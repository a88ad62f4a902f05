package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.query.QueryLimits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONMapper;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONVersion;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONXModuleV3;
import org.apache.tinkerpop.gremlin.structure.io.graphson.TypeInfo;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerIoRegistryV3;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.ser.AbstractGraphSONMessageSerializerV2.GremlinServerModule;
import org.apache.tinkerpop.shaded.jackson.core.JsonParser;
import org.apache.tinkerpop.shaded.jackson.core.JsonToken;
import org.apache.tinkerpop.shaded.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/**
 * GraphSON 3, with type tags or as plain JSON. Uses TinkerPop's mappers directly, because its message serializers log
 * the content of a message that fails.
 */
public final class GraphSonFormat implements WireFormat {
    static final String MIME_TYPE = "application/vnd.gremlin-v3.0+json";
    static final String UNTYPED_MIME_TYPE = MIME_TYPE + ";types=false";

    /** One level of Gremlin nesting takes up to 4 levels of JSON. */
    private static final int MAX_JSON_DEPTH = 4 * QueryLimits.MAX_NESTING_DEPTH + 8;

    private static final Pattern REQUEST_ID =
            Pattern.compile("\"requestId\".{0,60}?\"(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})\"");
    private static final int REQUEST_ID_SEARCH_BYTES = 512;

    public static final GraphSonFormat TYPED = new GraphSonFormat(MIME_TYPE, createMapper(TypeInfo.PARTIAL_TYPES));
    static final GraphSonFormat UNTYPED = new GraphSonFormat(
            UNTYPED_MIME_TYPE, createMapper(TypeInfo.NO_TYPES).registerModule(GraphSonModules.createPlainJsonModule()));

    private static final ObjectMapper DATE_ONLY_MAPPER =
            createMapper(TypeInfo.PARTIAL_TYPES).registerModule(GraphSonModules.createDateOnlyModule());
    private static final ObjectMapper JAVASCRIPT_MAPPER = createMapper(TypeInfo.PARTIAL_TYPES)
            .registerModules(GraphSonModules.createDateOnlyModule(), GraphSonModules.createJavaScriptModule());

    private final String mimeType;
    private final ObjectMapper mapper;

    private GraphSonFormat(String mimeType, ObjectMapper mapper) {
        this.mimeType = mimeType;
        this.mapper = mapper;
    }

    private static ObjectMapper createMapper(TypeInfo typeInfo) {
        return GraphSONMapper.build()
                .version(GraphSONVersion.V3_0)
                .typeInfo(typeInfo)
                .maxNestingDepth(MAX_JSON_DEPTH)
                .maxNumberLength(QueryLimits.MAX_NUMBER_DIGITS)
                .addCustomModule(GraphSONXModuleV3.build())
                .addCustomModule(new GremlinServerModule())
                .addRegistry(TinkerIoRegistryV3.instance())
                .create()
                .createMapper()
                .registerModule(new RestrictedGraphSonModule())
                .registerModule(GraphSonModules.createRequestDateModule());
    }

    @Override
    public String getMimeType() {
        return mimeType;
    }

    @Override
    public WireRequest decodeRequest(ByteBuf input) {
        try (InputStream stream = openChecked(input)) {
            RequestMessage message = mapper.readValue(stream, RequestMessage.class);
            return new WireRequest(message.getRequestId(), message.getOp(), message.getArgs(), input.readableBytes());
        } catch (IOException | RuntimeException e) {
            throw new MalformedRequestException(findRequestId(input), e);
        }
    }

    /** Decodes the body of an HTTP request: a JSON object whose values are plain JSON or typed GraphSON. */
    public static Map<?, ?> decodeHttpArguments(ByteBuf input) {
        try (JsonParser parser = UNTYPED.mapper.createParser(openChecked(input))) {
            return HttpArguments.decode(parser, TYPED.mapper);
        } catch (IOException | RuntimeException e) {
            throw new MalformedRequestException(null, e);
        }
    }

    /** Opens {@code input} after counting its values, if it is long enough to have too many. */
    private static InputStream openChecked(ByteBuf input) throws IOException {
        if (input.readableBytes() > 2 * QueryLimits.MAX_VALUE_COUNT) {
            try (JsonParser parser =
                    UNTYPED.mapper.createParser((InputStream) new ByteBufInputStream(input.duplicate()))) {
                int valueCount = 0;
                for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                    valueCount += token.isScalarValue() || token.isStructStart() ? 1 : 0;
                    QueryLimits.checkValueCount(valueCount);
                }
            }
        }
        return new ByteBufInputStream(input.duplicate());
    }

    private static @Nullable UUID findRequestId(ByteBuf input) {
        int length = Math.min(input.readableBytes(), REQUEST_ID_SEARCH_BYTES);
        Matcher matcher = REQUEST_ID.matcher(input.toString(input.readerIndex(), length, StandardCharsets.ISO_8859_1));
        return matcher.find() ? UUID.fromString(matcher.group(1)) : null;
    }

    @Override
    public void encodeResponse(WireResponse response, ByteBuf output) throws IOException {
        boolean isTyped = mimeType.equals(MIME_TYPE);
        if (isTyped) {
            MapKeyCheck.checkForDriver(response, false);
        } else {
            MapKeyCheck.checkForPlainJson(response);
        }
        ObjectMapper writer = isTyped ? selectTypedMapper(response.driver()) : mapper;
        List<?> results = response.results();
        ResponseMessage message = ResponseMessage.build(response.requestId())
                .code(response.status())
                .statusMessage(response.message())
                .statusAttributes(response.attributes())
                .result(results != null && response.asTraversers() ? toTraversers(results) : results)
                .create();
        try (OutputStream stream = new ByteBufOutputStream(output)) {
            writer.writeValue(stream, message);
        }
    }

    /** A response first differs from the empty one after the bracket that opens its results. */
    @Override
    public ByteBuf joinResponses(ByteBuf emptyResponse, Collection<ByteBuf> responses) {
        byte[] empty = ByteBufUtil.getBytes(emptyResponse);
        int start =
                Arrays.mismatch(empty, ByteBufUtil.getBytes(responses.iterator().next(), 0, empty.length));
        List<ByteBuf> parts = new ArrayList<>();
        for (ByteBuf response : responses) {
            parts.add(
                    parts.isEmpty()
                            ? Unpooled.wrappedBuffer(empty, 0, start)
                            : Unpooled.wrappedBuffer(new byte[] {','}));
            parts.add(response.slice(start, response.readableBytes() - empty.length));
        }
        parts.add(emptyResponse.skipBytes(start));
        return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
    }

    private static ObjectMapper selectTypedMapper(DriverProfile driver) {
        if (driver.language() == DriverProfile.Language.JAVASCRIPT) {
            return JAVASCRIPT_MAPPER;
        }
        return driver.readsOffsetDateTime() ? TYPED.mapper : DATE_ONLY_MAPPER;
    }

    private static List<Traverser<?>> toTraversers(List<?> results) {
        List<Traverser<?>> traversers = new ArrayList<>(results.size());
        for (Object result : results) {
            traversers.add(result instanceof Traverser<?> bulked ? bulked : new DefaultRemoteTraverser<>(result, 1));
        }
        return traversers;
    }
}
