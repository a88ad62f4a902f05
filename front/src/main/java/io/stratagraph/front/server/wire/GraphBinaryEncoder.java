package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.front.server.driver.WireDates;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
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
import java.util.Objects;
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
 * Encodes one GraphBinary response. Writes the frequent types directly, without a serializer look-up or a {@link ByteBuf},
 * and hands the others to TinkerPop's serializers, which call back into it for their parts.
 */
final class GraphBinaryEncoder extends GraphBinaryWriter {
    private static final NettyBufferFactory BUFFER_FACTORY = new NettyBufferFactory();
    private static final int PRESENT = 0;
    private static final int ABSENT = 1;
    private static final byte[] ID_TOKEN = encodeToken(T.id);
    private static final byte[] LABEL_TOKEN = encodeToken(T.label);

    private final ByteWriter output;
    private final DriverProfile driver;

    /** What TinkerPop's serializers have written after the bytes of {@code output}. Null until the first needs it. */
    private @Nullable ByteBuf serializerOutput;

    /** Where the first binary value for the JavaScript driver ends. That driver throws if any byte follows it. */
    private int binaryEndIndex = Integer.MAX_VALUE;

    GraphBinaryEncoder(ByteWriter output, DriverProfile driver) {
        this.driver = driver;
        this.output = output;
    }

    void encodeResponse(WireResponse response, boolean resultsAsStrings) throws IOException {
        output.writeByte(VERSION_BYTE);
        UUID requestId = response.requestId();
        output.writeByte(requestId == null ? ABSENT : PRESENT);
        if (requestId != null) {
            output.writeLong(requestId.getMostSignificantBits());
            output.writeLong(requestId.getLeastSignificantBits());
        }
        output.writeInt(response.status().getValue());
        output.writeByte(PRESENT);
        writeString(response.message());
        if (response.attributes().isEmpty()) {
            output.writeInt(0);
        } else {
            writeMap(response.attributes());
        }
        // The size of the result's metadata.
        output.writeInt(0);
        List<?> results = response.results();
        if (results == null) {
            writeQualifiedValue(null);
            return;
        }
        writeHeader(DataType.LIST).writeInt(results.size());
        for (Object result : results) {
            Traverser<?> traverser = result instanceof Traverser<?> bulked ? bulked : null;
            Object value = traverser == null ? result : traverser.get();
            if (response.asTraversers()) {
                writeHeader(DataType.TRAVERSER).writeLong(traverser == null ? 1 : traverser.bulk());
            }
            writeQualifiedValue(resultsAsStrings ? String.valueOf(value) : value);
        }
        checkSize();
        if (output.getSize() > binaryEndIndex) {
            throw StratagraphException.invalidRequest(
                    "over GraphBinary, the JavaScript driver reads a binary value only as the last of a response; request it alone with values(key), leave it out, or use GraphSON");
        }
    }

    @Override
    public <V> void write(@Nullable V value, Buffer buffer) throws IOException {
        takeSerializerOutput();
        writeQualifiedValue(value);
    }

    /** Apart from {@link #writeOtherValue}, so that the compiled code of a typical response is small. */
    void writeQualifiedValue(@Nullable Object result) throws IOException {
        checkSize();
        if (result instanceof Long number && !driver.roundsLong(number)) {
            writeHeader(DataType.LONG).writeLong(number);
        } else if (result instanceof String text) {
            writeHeader(DataType.STRING);
            writeString(text);
        } else if (result instanceof VertexMap map) {
            writeVertexMap(map);
        } else if (result instanceof EncodedVertex vertex) {
            writeVertex(vertex);
        } else {
            writeOtherValue(driver.toReadableValue(result));
        }
    }

    private void writeOtherValue(@Nullable Object value) throws IOException {
        switch (value) {
            case null -> {
                output.writeByte(DataType.UNSPECIFIED_NULL.getCode());
                output.writeByte(ABSENT);
            }
            case Long number when driver.roundsLong(number) -> writeQualifiedValue(BigInteger.valueOf(number));
            case Long _, String _ -> writeQualifiedValue(value);
            case Integer number -> writeHeader(DataType.INT).writeInt(number);
            case Double number -> writeHeader(DataType.DOUBLE).writeLong(Double.doubleToRawLongBits(number));
            case Boolean flag -> writeHeader(DataType.BOOLEAN).writeBoolean(flag);
            case T token ->
                output.writeRaw(token == T.id ? ID_TOKEN : token == T.label ? LABEL_TOKEN : encodeToken(token));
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
                writeWithSerializer(bytes);
                binaryEndIndex = Math.min(binaryEndIndex, output.getSize());
            }
            case UnreadableValue unreadable -> {
                writeHeader(DataType.DIRECTION);
                writeQualifiedValue(unreadable.text());
            }
            default -> writeWithSerializer(value);
        }
    }

    private void writeWithSerializer(Object value) throws IOException {
        if (serializerOutput == null) {
            serializerOutput = WireResponse.createBuffer(0);
        }
        super.write(value, BUFFER_FACTORY.create(serializerOutput));
        takeSerializerOutput();
    }

    private void takeSerializerOutput() {
        ByteBuf bytes = Objects.requireNonNull(serializerOutput);
        output.writeRaw(bytes.array(), 0, bytes.writerIndex());
        bytes.clear();
    }

    private void checkSize() throws IOException {
        if (output.getSize() > WireResponse.MAX_BYTES) {
            throw new IOException("the message has at least byteCount=" + output.getSize());
        }
    }

    /** Copies the keys and the strings from the stored row. */
    private void writeVertexMap(VertexMap map) throws IOException {
        writeHeader(DataType.MAP).writeInt(map.size());
        if (map.hasTokens()) {
            output.writeRaw(ID_TOKEN);
            writeQualifiedValue(map.getId().toValue());
            output.writeRaw(LABEL_TOKEN);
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
            output.writeInt(property.getKeyLength());
            output.writeRaw(property.getReader().getBuffer(), property.getKeyOffset(), property.getKeyLength());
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
        writeHeader(DataType.STRING).writeInt(length);
        output.writeRaw(bytes, offset, length);
    }

    private static byte[] encodeToken(T token) {
        GraphBinaryEncoder encoder = new GraphBinaryEncoder(new ByteWriter(), DriverProfile.UNKNOWN);
        encoder.writeHeader(DataType.T);
        encoder.writeHeader(DataType.STRING);
        encoder.writeString(token.name());
        return encoder.output.toByteArray();
    }

    private ByteWriter writeHeader(DataType type) {
        output.writeShort(type.getCode() << Byte.SIZE | PRESENT);
        return output;
    }

    private void writeString(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        output.writeInt(bytes.length);
        output.writeRaw(bytes);
    }

    private void writeMap(Map<?, ?> map) throws IOException {
        output.writeInt(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            writeQualifiedValue(entry.getKey());
            writeQualifiedValue(entry.getValue());
        }
    }
}
