package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.query.language.VertexPropertyIds;
import io.stratagraph.query.plan.value.EncodedVertex;
import io.stratagraph.query.plan.value.ProjectedMap;
import io.stratagraph.query.plan.value.VertexMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.shaded.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one response of results in typed GraphSON. Writes the frequent types directly, and hands any other value to TinkerPop's mapper, whose
 * output it matches.
 */
final class GraphSonEncoder {
    private static final byte[] LONG = encodeTag("g:Int64");
    private static final byte[] INTEGER = encodeTag("g:Int32");
    private static final byte[] DOUBLE = encodeTag("g:Double");
    private static final byte[] LIST = encodeAscii(formatTag("g:List") + "[");
    private static final byte[] MAP = encodeAscii(formatTag("g:Map") + "[");
    private static final byte[] ID_TOKEN = encodeAscii(formatTag("g:T") + "\"id\"}");
    private static final byte[] LABEL_TOKEN = encodeAscii(formatTag("g:T") + "\"label\"}");
    private static final byte[] TRAVERSER = encodeAscii(formatTag("g:Traverser") + "{\"bulk\":");
    private static final byte[] VERTEX = encodeAscii(formatTag("g:Vertex") + "{\"id\":");
    private static final byte[] VERTEX_PROPERTY = encodeAscii(":[" + formatTag("g:VertexProperty") + "{\"id\":");
    private static final byte[] VALUE_MEMBER = encodeAscii(",\"value\":");
    private static final byte[] LABEL_MEMBER = encodeAscii(",\"label\":");
    private static final byte[] PROPERTIES_MEMBER = encodeAscii(",\"properties\":{");
    private static final byte[] START = encodeAscii("{\"requestId\":\"");
    private static final byte[] STATUS = encodeAscii("\",\"status\":{\"message\":\"\",\"code\":");
    private static final byte[] DATA = encodeAscii(
            ",\"attributes\":" + formatTag("g:Map") + "[]}},\"result\":{\"data\":" + formatTag("g:List") + "[");
    private static final byte[] END = encodeAscii("]},\"meta\":" + formatTag("g:Map") + "[]}}}");

    /** The first byte of a supplementary character in UTF-8, which the mapper escapes. */
    private static final int FOUR_BYTE_PREFIX = 0xF0;

    private static final int MAX_BUFFERED_BYTES = 8 << 10;

    private final ByteWriter buffer = new ByteWriter(512);
    private final ByteBuf output;
    private final ObjectMapper mapper;
    private final DriverProfile driver;

    GraphSonEncoder(ByteBuf output, ObjectMapper mapper, DriverProfile driver) {
        this.output = output;
        this.mapper = mapper;
        this.driver = driver;
    }

    /** {@code response} must have an id, and neither a message nor attributes. */
    void encodeResults(WireResponse response, List<?> results) throws IOException {
        buffer.writeRaw(START);
        writeAscii(String.valueOf(response.requestId()));
        buffer.writeRaw(STATUS);
        writeAscii(Integer.toString(response.status().getValue()));
        buffer.writeRaw(DATA);
        boolean isFirst = true;
        for (Object result : results) {
            isFirst = writeSeparator(isFirst);
            if (response.asTraversers()) {
                buffer.writeRaw(TRAVERSER);
                writeValue(result instanceof Traverser<?> traverser ? traverser.bulk() : 1L);
                buffer.writeRaw(VALUE_MEMBER);
                writeValue(result instanceof Traverser<?> traverser ? traverser.get() : result);
                writeAscii("}}");
            } else {
                writeValue(result);
            }
        }
        buffer.writeRaw(END);
        flushBuffer();
    }

    private void writeValue(@Nullable Object value) throws IOException {
        if (buffer.getSize() > MAX_BUFFERED_BYTES) {
            flushBuffer();
        }
        switch (value) {
            case null -> writeAscii("null");
            case String text
            when text.length() <= MAX_BUFFERED_BYTES && UnicodeText.findUnpairedSurrogate(text) < 0 -> {
                byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
                writeString(bytes, 0, bytes.length);
            }
            case Long number when !driver.readsIntegersAsDoubles() -> writeNumber(LONG, number);
            case Long number when !driver.roundsLong(number) -> writeAscii(number.toString());
            case Integer number -> writeNumber(INTEGER, number);
            case Double number when Double.isFinite(number) -> writeNumber(DOUBLE, number);
            case Boolean flag -> writeAscii(flag.toString());
            case T token
            when token == T.id || token == T.label -> buffer.writeRaw(token == T.id ? ID_TOKEN : LABEL_TOKEN);
            case VertexMap map -> writeVertexMap(map);
            case EncodedVertex vertex -> writeVertex(vertex);
            case ProjectedMap map -> writeMap(map);
            case LinkedHashMap<?, ?> map -> writeMap(map);
            case ArrayList<?> items -> writeList(items);
            default -> writeWithMapper(value);
        }
    }

    private void writeNumber(byte[] tag, Number number) {
        buffer.writeRaw(tag);
        writeAscii(number.toString());
        buffer.writeByte('}');
    }

    private void writeList(List<?> items) throws IOException {
        buffer.writeRaw(LIST);
        for (int index = 0; index < items.size(); index++) {
            writeSeparator(index == 0);
            writeValue(items.get(index));
        }
        writeAscii("]}");
    }

    private void writeMap(Map<?, ?> map) throws IOException {
        buffer.writeRaw(MAP);
        boolean isFirst = true;
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            isFirst = writeSeparator(isFirst);
            writeValue(entry.getKey());
            buffer.writeByte(',');
            writeValue(entry.getValue());
        }
        writeAscii("]}");
    }

    private void writeVertexMap(VertexMap map) throws IOException {
        buffer.writeRaw(MAP);
        if (map.hasTokens()) {
            buffer.writeRaw(ID_TOKEN);
            buffer.writeByte(',');
            writeValue(map.getId().toValue());
            buffer.writeByte(',');
            buffer.writeRaw(LABEL_TOKEN);
            buffer.writeByte(',');
            writeValue(map.getLabel());
        }
        boolean isFirst = !map.hasTokens();
        for (EncodedProperties.Cursor property = map.getProperties().openCursor(); property.next(); ) {
            isFirst = writeSeparator(isFirst);
            writeKey(property);
            buffer.writeByte(',');
            if (map.hasValueLists()) {
                buffer.writeRaw(LIST);
            }
            writeStoredValue(property.getReader());
            if (map.hasValueLists()) {
                writeAscii("]}");
            }
        }
        writeAscii("]}");
    }

    /** An {@link EncodedVertex} has at least one property. */
    private void writeVertex(EncodedVertex vertex) throws IOException {
        buffer.writeRaw(VERTEX);
        writeValue(vertex.id());
        buffer.writeRaw(LABEL_MEMBER);
        writeValue(vertex.label());
        buffer.writeRaw(PROPERTIES_MEMBER);
        boolean isFirst = true;
        for (EncodedProperties.Cursor property = vertex.getProperties().openCursor(); property.next(); ) {
            isFirst = writeSeparator(isFirst);
            writeKey(property);
            buffer.writeRaw(VERTEX_PROPERTY);
            writeValue(VertexPropertyIds.deriveFirstId(vertex.getId(), property.getKey()));
            buffer.writeRaw(VALUE_MEMBER);
            writeStoredValue(property.getReader());
            buffer.writeRaw(LABEL_MEMBER);
            writeKey(property);
            writeAscii("}}]");
        }
        writeAscii("}}}");
    }

    private void writeKey(EncodedProperties.Cursor property) throws IOException {
        writeString(property.getReader().getBuffer(), property.getKeyOffset(), property.getKeyLength());
    }

    private void writeStoredValue(ByteReader reader) throws IOException {
        int length = ValueCodec.tryReadStringLength(reader);
        if (length >= 0) {
            writeString(reader.getBuffer(), reader.skip(length), length);
        } else {
            writeValue(ValueCodec.INSTANCE.decode(reader));
        }
    }

    private void writeString(byte[] utf8, int offset, int length) throws IOException {
        for (int index = offset; index < offset + length; index++) {
            int character = utf8[index] & 0xFF;
            if (character < ' ' || character == '"' || character == '\\' || character >= FOUR_BYTE_PREFIX) {
                writeWithMapper(new String(utf8, offset, length, StandardCharsets.UTF_8));
                return;
            }
        }
        buffer.writeByte('"');
        buffer.writeRaw(utf8, offset, length);
        buffer.writeByte('"');
    }

    private void writeWithMapper(Object value) throws IOException {
        flushBuffer();
        GraphSonFormat.writeValue(mapper, value, output);
    }

    /** Writes a comma unless {@code isFirst}, and returns false. */
    private boolean writeSeparator(boolean isFirst) {
        if (!isFirst) {
            buffer.writeByte(',');
        }
        return false;
    }

    private void writeAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            buffer.writeByte(text.charAt(index));
        }
    }

    private void flushBuffer() {
        output.writeBytes(buffer.getBuffer(), 0, buffer.getSize());
        buffer.truncate(0);
    }

    private static String formatTag(String type) {
        return "{\"@type\":\"" + type + "\",\"@value\":";
    }

    private static byte[] encodeTag(String type) {
        return encodeAscii(formatTag(type));
    }

    private static byte[] encodeAscii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
