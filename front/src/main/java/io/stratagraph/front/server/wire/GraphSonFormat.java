package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.driver.MapKeyCheck;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.remote.traversal.DefaultRemoteTraverser;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONMapper;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONVersion;
import org.apache.tinkerpop.gremlin.structure.io.graphson.GraphSONXModuleV3;
import org.apache.tinkerpop.gremlin.structure.io.graphson.TypeInfo;
import org.apache.tinkerpop.gremlin.tinkergraph.structure.TinkerIoRegistryV3;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.ser.AbstractGraphSONMessageSerializerV2.GremlinServerModule;
import org.apache.tinkerpop.shaded.jackson.databind.ObjectMapper;

/**
 * GraphSON 3, with type tags or as plain JSON. Encodes with TinkerPop's mappers directly, because its message serializers
 * log the content of a message that fails.
 */
public final class GraphSonFormat implements WireFormat {
    static final String MIME_TYPE = "application/vnd.gremlin-v3.0+json";
    static final String UNTYPED_MIME_TYPE = MIME_TYPE + ";types=false";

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
                .addCustomModule(GraphSONXModuleV3.build())
                .addCustomModule(new GremlinServerModule())
                .addRegistry(TinkerIoRegistryV3.instance())
                .create()
                .createMapper();
    }

    @Override
    public String getMimeType() {
        return mimeType;
    }

    @Override
    public WireRequest decodeRequest(ByteBuf input) {
        try {
            Map<?, ?> message = GraphSonDecoder.decodeObject(input);
            Object id = message.get("requestId");
            Object arguments = Objects.requireNonNullElse(message.get("args"), Map.of());
            if (id == null
                    || !(message.get("op") instanceof String operation)
                    || !(arguments instanceof Map<?, ?> argumentMap)) {
                throw new IOException("a message has the members requestId, op and args, which is an object");
            }
            return new WireRequest(UUID.fromString(id.toString()), operation, argumentMap, input.readableBytes());
        } catch (IOException | RuntimeException e) {
            throw new MalformedRequestException(e);
        }
    }

    @Override
    public RequestHeader decodeHeader(ByteBuf input) {
        return GraphSonDecoder.decodeHeader(RequestHeader.slicePrefix(input));
    }

    /** Decodes the body of an HTTP request: a JSON object whose values are plain JSON or typed GraphSON. */
    public static Map<?, ?> decodeHttpArguments(ByteBuf input) {
        try {
            return GraphSonDecoder.decodeObject(input);
        } catch (IOException | RuntimeException e) {
            throw new MalformedRequestException(e);
        }
    }

    @Override
    public ByteBuf encodeResponse(WireResponse response) throws IOException {
        ByteBuf output = WireResponse.createBuffer(response.estimateBytes());
        boolean isTyped = mimeType.equals(MIME_TYPE);
        if (isTyped) {
            response.driver().checkResults(response.results(), false);
        } else {
            MapKeyCheck.checkForPlainJson(response.results());
        }
        ObjectMapper writer = isTyped ? selectTypedMapper(response.driver()) : mapper;
        List<?> results = response.results();
        if (isTyped
                && results != null
                && response.requestId() != null
                && response.message().isEmpty()
                && response.attributes().isEmpty()) {
            new GraphSonEncoder(output, writer, response.driver()).encodeResults(response, results);
        } else {
            encodeWithMapper(response, writer, output);
        }
        return output;
    }

    /** Encodes any response, with the mapper of this format or with {@link #selectTypedMapper}. */
    static void encodeWithMapper(WireResponse response, ObjectMapper writer, ByteBuf output) throws IOException {
        List<?> results = response.results();
        ResponseMessage message = ResponseMessage.build(response.requestId())
                .code(response.status())
                .statusMessage(response.message())
                .statusAttributes(response.attributes())
                .result(results != null && response.asTraversers() ? toTraversers(results) : results)
                .create();
        writeValue(writer, message, output);
    }

    static void writeValue(ObjectMapper writer, Object value, ByteBuf output) throws IOException {
        try (OutputStream stream = new ByteBufOutputStream(output)) {
            writer.writeValue(stream, value);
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

    static ObjectMapper selectTypedMapper(DriverProfile driver) {
        if (driver.readsIntegersAsDoubles()) {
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
