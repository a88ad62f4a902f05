package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.driver.WireDates;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.typed.ValueCodec;
import io.stratagraph.model.graph.EncodedProperties;
import io.stratagraph.query.language.VertexPropertyIds;
import io.stratagraph.query.plan.value.EncodedVertex;
import io.stratagraph.query.plan.value.VertexMap;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.tinkerpop.gremlin.process.traversal.Traverser;
import org.apache.tinkerpop.gremlin.process.traversal.step.util.Tree;
import org.apache.tinkerpop.gremlin.structure.T;
import org.apache.tinkerpop.gremlin.structure.io.Buffer;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.apache.tinkerpop.gremlin.structure.io.binary.GraphBinaryWriter;
import org.apache.tinkerpop.gremlin.util.ser.NettyBufferFactory;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one GraphBinary response. Writes the frequent types directly, without a serializer look-up,
 * and hands the others to TinkerPop's serializers, which call back into it for their parts.
 */
final class GraphBinaryEncoder extends GraphBinaryWriter {
    private static final NettyBufferFactory BUFFER_FACTORY = new NettyBufferFactory();
    private static final int PRESENT = 0;
    private static final int ABSENT = 1;

    private static final byte[] ID_TOKEN = encodeToken(T.id);
    private static final byte[] LABEL_TOKEN = encodeToken(T.label);

    private final ByteBuf output;
    private final DriverProfile driver;

    /** Where the first binary value for the JavaScript driver ends. That driver throws if any byte follows it. */
    private int binaryEndIndex = Integer.MAX_VALUE;

    GraphBinaryEncoder(ByteBuf output, DriverProfile driver) {
        this.driver = driver;
        this.output = output;
    }

    void encodeResponse(WireResponse response, boolean resultsAsStrings) throws IOException {
        output.writeByte(VERSION_BYTE);
        UUID requestId = response.requestId();
        output.writeByte(requestId == null ? ABSENT : PRESENT);
        if (requestId != null) {
            output.writeLong(requestId.getMostSignificantBits()).writeLong(requestId.getLeastSignificantBits());
        }
        output.writeInt(response.status().getValue()).writeByte(PRESENT);
        writeString(response.message());
        writeMap(response.attributes());
        writeMap(Map.of());
        List<?> results = response.results();
        if (results == null) {
            writeQualifiedValue(null);
            return;
        }
        writeHeader(DataType.LIST).writeInt(results.size());
        for (Object result : results) {
            Object value = result instanceof Traverser<?> traverser ? traverser.get() : result;
            if (response.asTraversers()) {
                writeHeader(DataType.TRAVERSER).writeLong(result instanceof Traverser<?> bulked ? bulked.bulk() : 1);
            }
            writeQualifiedValue(resultsAsStrings ? String.valueOf(value) : value);
        }
        if (output.writerIndex() > binaryEndIndex) {
            throw StratagraphException.invalidRequest(
                    "over GraphBinary, the JavaScript driver reads a binary value only as the last of a response; request it alone with values(key), leave it out, or use GraphSON");
        }
    }

    @Override
    public <V> void write(@Nullable V value, Buffer buffer) throws IOException {
        writeQualifiedValue(value);
    }

    private void writeQualifiedValue(@Nullable Object result) throws IOException {
        if (result instanceof VertexMap map) {
            writeVertexMap(map);
            return;
        }
        if (result instanceof EncodedVertex vertex) {
            writeVertex(vertex);
            return;
        }
        Object value = driver.toReadableValue(result);
        switch (value) {
            case null -> output.writeByte(DataType.UNSPECIFIED_NULL.getCode()).writeByte(ABSENT);
            case String text -> {
                writeHeader(DataType.STRING);
                writeString(text);
            }
            case Long number when driver.roundsLong(number) -> writeQualifiedValue(BigInteger.valueOf(number));
            case Long number -> writeHeader(DataType.LONG).writeLong(number);
            case Integer number -> writeHeader(DataType.INT).writeInt(number);
            case Double number -> writeHeader(DataType.DOUBLE).writeDouble(number);
            case Boolean flag -> writeHeader(DataType.BOOLEAN).writeBoolean(flag);
            case T token ->
                output.writeBytes(token == T.id ? ID_TOKEN : token == T.label ? LABEL_TOKEN : encodeToken(token));
            case Map<?, ?> map
            when !(map instanceof Tree) -> {
                writeHeader(DataType.MAP);
                writeMap(map);
            }
            case List<?> list -> {
                writeHeader(DataType.LIST).writeInt(list.size());
                for (Object item : list) {
                    writeQualifiedValue(item);
                }
            }
            case OffsetDateTime date when !driver.readsOffsetDateTime() -> writeQualifiedValue(WireDates.toDate(date));
            case ByteBuffer bytes
            when driver.readsBinaryOnlyAtEnd() -> {
                super.write(bytes, BUFFER_FACTORY.create(output));
                binaryEndIndex = Math.min(binaryEndIndex, output.writerIndex());
            }
            case UnreadableValue unreadable -> {
                writeHeader(DataType.DIRECTION);
                writeQualifiedValue(unreadable.text());
            }
            default -> super.write(value, BUFFER_FACTORY.create(output));
        }
    }

    /** Copies the keys and the strings from the stored row. */
    private void writeVertexMap(VertexMap map) throws IOException {
        writeHeader(DataType.MAP).writeInt(map.size());
        if (map.hasTokens()) {
            output.writeBytes(ID_TOKEN);
            writeQualifiedValue(map.getId().toValue());
            output.writeBytes(LABEL_TOKEN);
            writeQualifiedValue(map.getLabel());
        }
        for (EncodedProperties.Cursor property = map.getProperties().openCursor(); property.next(); ) {
            ByteReader reader = property.getReader();
            writeUtf8(reader.getBuffer(), property.getKeyOffset(), property.getKeyLength());
            if (map.hasValueLists()) {
                writeHeader(DataType.LIST).writeInt(1);
            }
            writeStoredValue(reader);
        }
    }

    private void writeVertex(EncodedVertex vertex) throws IOException {
        writeHeader(DataType.VERTEX);
        writeQualifiedValue(vertex.id());
        writeString(vertex.label());
        writeHeader(DataType.LIST).writeInt(vertex.getProperties().size());
        for (EncodedProperties.Cursor property = vertex.getProperties().openCursor(); property.next(); ) {
            writeHeader(DataType.VERTEXPROPERTY);
            writeQualifiedValue(VertexPropertyIds.deriveFirstId(vertex.getId(), property.getKey()));
            output.writeInt(property.getKeyLength())
                    .writeBytes(property.getReader().getBuffer(), property.getKeyOffset(), property.getKeyLength());
            writeStoredValue(property.getReader());
            // The parent, and the meta-properties.
            writeQualifiedValue(null);
            writeHeader(DataType.LIST).writeInt(0);
        }
    }

    private void writeStoredValue(ByteReader reader) throws IOException {
        int length = ValueCodec.tryReadStringLength(reader);
        if (length >= 0) {
            writeUtf8(reader.getBuffer(), reader.skip(length), length);
        } else {
            writeQualifiedValue(ValueCodec.INSTANCE.decode(reader));
        }
    }

    private void writeUtf8(byte[] bytes, int offset, int length) {
        writeHeader(DataType.STRING).writeInt(length).writeBytes(bytes, offset, length);
    }

    private static byte[] encodeToken(T token) {
        GraphBinaryEncoder encoder = new GraphBinaryEncoder(Unpooled.buffer(), DriverProfile.UNKNOWN);
        encoder.writeHeader(DataType.T);
        encoder.writeHeader(DataType.STRING);
        encoder.writeString(token.name());
        return ByteBufUtil.getBytes(encoder.output);
    }

    private ByteBuf writeHeader(DataType type) {
        return output.writeShort(type.getCode() << Byte.SIZE | PRESENT);
    }

    private void writeString(String text) {
        // The JDK's encoder is vectorized, and Netty's is not.
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        output.writeInt(bytes.length).writeBytes(bytes);
    }

    private void writeMap(Map<?, ?> map) throws IOException {
        output.writeInt(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            writeQualifiedValue(entry.getKey());
            writeQualifiedValue(entry.getValue());
        }
    }
}
