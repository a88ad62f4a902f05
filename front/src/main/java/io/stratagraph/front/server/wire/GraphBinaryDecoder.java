package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.WireDates;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.UnicodeText;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.StringCache;
import io.stratagraph.query.language.AllowedClasses;
import io.stratagraph.query.language.Predicates;
import io.stratagraph.query.language.QueryLimits;
import io.stratagraph.query.language.SourceInstructions;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.process.traversal.Order;
import org.apache.tinkerpop.gremlin.structure.Direction;
import org.apache.tinkerpop.gremlin.structure.VertexProperty;
import org.apache.tinkerpop.gremlin.structure.io.Buffer;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.apache.tinkerpop.gremlin.structure.io.binary.GraphBinaryReader;
import org.apache.tinkerpop.gremlin.structure.io.binary.TypeSerializerRegistry;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.ser.NettyBufferFactory;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one GraphBinary request.
 *
 * <p>TinkerPop's reader allocates whatever length a message declares, recurses without bound, and loads classes and
 * calls methods by name. So this class decodes every type that has a length or a name, and hands only the others to
 * TinkerPop's serializers, which call back into it for their parts.
 */
final class GraphBinaryDecoder extends GraphBinaryReader {
    static final Set<DataType> REQUEST_TYPES = EnumSet.complementOf(EnumSet.of(
            DataType.GRAPH,
            DataType.TREE,
            DataType.BULKSET,
            DataType.TRAVERSER,
            DataType.METRICS,
            DataType.TRAVERSALMETRICS));

    /** The types of the arguments that a driver sends with a SASL response. */
    static final Set<DataType> HEADER_TYPES =
            EnumSet.of(DataType.STRING, DataType.INT, DataType.LONG, DataType.BOOLEAN, DataType.UUID, DataType.MAP);

    private static final Set<DataType> LITERAL_TYPES = EnumSet.of(
            DataType.STRING,
            DataType.INT,
            DataType.LONG,
            DataType.DOUBLE,
            DataType.UUID,
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.OFFSETDATETIME);

    private static final NettyBufferFactory BUFFER_FACTORY = new NettyBufferFactory();
    private static final @Nullable DataType[] TYPES_BY_CODE = new DataType[256];
    private static final int MAX_INITIAL_CAPACITY = 64;
    /** A decimal digit takes more than 3 bits. */
    private static final int MAX_NUMBER_BYTES = QueryLimits.MAX_NUMBER_DIGITS / 2;

    static {
        for (DataType type : DataType.values()) {
            TYPES_BY_CODE[type.getCode()] = type;
        }
    }

    private ByteReader input;
    private final Set<DataType> acceptedTypes;
    private int depth;
    private int valueCount;

    /** Returns the value to decode in place of a literal. */
    private @Nullable Function<Literal, Object> literalVisitor;

    GraphBinaryDecoder(ByteBuf message, Set<DataType> acceptedTypes) {
        this.acceptedTypes = acceptedTypes;
        this.input = message.hasArray()
                ? new ByteReader(
                        message.array(), message.arrayOffset() + message.readerIndex(), message.readableBytes())
                : new ByteReader(ByteBufUtil.getBytes(message));
    }

    void setLiteralVisitor(Function<Literal, Object> visitor) {
        literalVisitor = visitor;
    }

    /** Reads the bare value of {@code type} at {@code position} of the message's array. */
    @Nullable
    Object readLiteral(DataType type, int position) throws IOException {
        input = new ByteReader(input.getBuffer(), position, input.getPosition() + input.getRemaining() - position);
        if (type != DataType.STRING) {
            return readBareValue(type);
        }
        // The strings in the gaps of a template rarely recur, and would only evict names from the cache.
        int length = readLength();
        return UnicodeText.decodeUtf8(input.getBuffer(), input.skip(length), length);
    }

    int getPosition() {
        return input.getPosition();
    }

    WireRequest decodeRequest() {
        int byteCount = input.getRemaining();
        try {
            return new WireRequest(readRequestId(), readOperation(), readMap(), byteCount);
        } catch (IOException | RuntimeException e) {
            throw new MalformedRequestException(e);
        }
    }

    RequestHeader decodeHeader() {
        UUID requestId = null;
        String operation = "";
        try {
            requestId = readRequestId();
            operation = readOperation();
            if (operation.equals(Tokens.OPS_AUTHENTICATION)
                    && readMap().get(Tokens.ARGS_SASL) instanceof String saslResponse) {
                return new RequestHeader(requestId, operation, saslResponse);
            }
        } catch (IOException | RuntimeException _) {
            // The header has the fields that precede the end of the input or the first error.
        }
        return new RequestHeader(requestId, operation, null);
    }

    private UUID readRequestId() throws IOException {
        int version = input.readByte();
        if (version != 0x81) {
            throw new IOException("GraphBinary version byte is " + version + ", expected 129");
        }
        return new UUID(input.readLong(), input.readLong());
    }

    private String readOperation() throws IOException {
        String operation = readString();
        // The processor is implied by the operation and the session argument.
        input.skip(readLength());
        return operation;
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    public <T> @Nullable T read(Buffer buffer) throws IOException {
        input.skip(buffer.readerIndex() - input.getPosition());
        T value = (T) readQualifiedValue();
        buffer.readerIndex(input.getPosition());
        return value;
    }

    @Override
    public <T> @Nullable T readValue(Buffer buffer, Class<T> type, boolean nullable) throws IOException {
        if (type != String.class || nullable) {
            return super.readValue(buffer, type, nullable);
        }
        input.skip(buffer.readerIndex() - input.getPosition());
        String value = readString();
        buffer.readerIndex(input.getPosition());
        return type.cast(value);
    }

    @Nullable
    Object readQualifiedValue() throws IOException {
        int code = input.readByte();
        DataType type = TYPES_BY_CODE[code];
        if (type == null || type == DataType.CUSTOM) {
            throw new IOException("unknown GraphBinary type code " + code);
        }
        if ((input.readByte() & 1) != 0 || type == DataType.UNSPECIFIED_NULL) {
            return null;
        }
        if (!acceptedTypes.contains(type)) {
            throw StratagraphException.invalidRequest("a value of type " + type + " is not supported in a request");
        }
        QueryLimits.checkValueCount(++valueCount);
        // The message and its arguments are two levels above the query.
        QueryLimits.checkDepth(depth++ - 2);
        int start = input.getPosition();
        Object value = readBareValue(type);
        depth--;
        return literalVisitor != null && value != null && LITERAL_TYPES.contains(type)
                ? literalVisitor.apply(new Literal(new Literal.Binary(type), start, input.getPosition(), value))
                : value;
    }

    private @Nullable Object readBareValue(DataType type) throws IOException {
        return switch (type) {
            case STRING -> readString();
            case CHAR -> readCharacter();
            case INT -> input.readInt();
            case LONG -> input.readLong();
            case DOUBLE -> input.readDouble();
            case BOOLEAN -> input.readBoolean();
            case LIST -> readList();
            case SET -> new LinkedHashSet<>(readList());
            case MAP -> readMap();
            case BYTECODE -> readBytecode();
            case P, TEXTP -> Predicates.create(readString(), readList());
            case T -> readEnum(org.apache.tinkerpop.gremlin.structure.T.class);
            case DIRECTION -> readEnum(Direction.class);
            case CARDINALITY -> readEnum(VertexProperty.Cardinality.class);
            case ORDER -> readEnum(Order.class);
            case CLASS -> AllowedClasses.findClass(readString());
            case TRAVERSALSTRATEGY -> AllowedClasses.createStrategy(readString(), readMap());
            case BYTEBUFFER -> ByteBuffer.wrap(readBytes());
            case INETADDRESS -> InetAddress.getByAddress(readBytes());
            case BIGINTEGER -> readBigInteger();
            case BIGDECIMAL -> readBigDecimal();
            case LAMBDA -> throw StratagraphException.invalidRequest("lambdas are not supported");

            default -> WireDates.convertRequestValue(readWithSerializer(type));
        };
    }

    private <E extends Enum<E>> E readEnum(Class<E> type) throws IOException {
        return Enum.valueOf(type, String.valueOf(readQualifiedValue()));
    }

    /** The serializer reads from a second view of the message, whose position each call into this class aligns. */
    private @Nullable Object readWithSerializer(DataType type) throws IOException {
        Buffer view = BUFFER_FACTORY.create(Unpooled.wrappedBuffer(input.getBuffer())
                .setIndex(input.getPosition(), input.getPosition() + input.getRemaining()));
        Object value = TypeSerializerRegistry.INSTANCE.getSerializer(type).readValue(view, this, false);
        input.skip(view.readerIndex() - input.getPosition());
        return value;
    }

    /** Reads a count of bytes or items. An item takes at least one byte. */
    private int readLength() throws IOException {
        int length = input.readInt();
        if (length < 0 || length > input.getRemaining()) {
            throw new IOException("length " + length + " exceeds the remaining " + input.getRemaining() + " bytes");
        }
        return length;
    }

    private byte[] readBytes() throws IOException {
        return input.readRaw(readLength());
    }

    private String readString() throws IOException {
        int length = readLength();
        byte[] bytes = input.getBuffer();
        int offset = input.skip(length);
        return UnicodeText.requireExactDecoding(StringCache.decode(bytes, offset, length), bytes, offset, length);
    }

    /** The leading ones of the first byte count the bytes. TinkerPop's serializer keeps only the first half of a surrogate pair. */
    private char readCharacter() throws IOException {
        int offset = input.getPosition();
        int length = Math.max(1, Integer.numberOfLeadingZeros(~input.readByte() << (Integer.SIZE - Byte.SIZE)));
        input.skip(length - 1);
        String text = UnicodeText.decodeUtf8(input.getBuffer(), offset, length);
        if (text.length() != 1) {
            throw new IOException("a character above U+FFFF must be sent as a string");
        }
        return text.charAt(0);
    }

    private BigInteger readBigInteger() throws IOException {
        byte[] magnitude = readBytes();
        if (magnitude.length > MAX_NUMBER_BYTES) {
            throw QueryLimits.newLimitError("digits in a number", QueryLimits.MAX_NUMBER_DIGITS);
        }
        // The Go driver encodes zero in no bytes.
        return magnitude.length == 0 ? BigInteger.ZERO : new BigInteger(magnitude);
    }

    private BigDecimal readBigDecimal() throws IOException {
        int scale = input.readInt();
        return new BigDecimal(readBigInteger(), scale);
    }

    private List<@Nullable Object> readList() throws IOException {
        return readItems(readLength());
    }

    private List<@Nullable Object> readItems(int itemCount) throws IOException {
        List<@Nullable Object> items = new ArrayList<>(Math.min(itemCount, MAX_INITIAL_CAPACITY));
        for (int index = 0; index < itemCount; index++) {
            items.add(readQualifiedValue());
        }
        return items;
    }

    private Map<@Nullable Object, @Nullable Object> readMap() throws IOException {
        int entryCount = readLength();
        Map<@Nullable Object, @Nullable Object> map =
                LinkedHashMap.newLinkedHashMap(Math.min(entryCount, MAX_INITIAL_CAPACITY));
        for (int index = 0; index < entryCount; index++) {
            map.put(readQualifiedValue(), readQualifiedValue());
        }
        return map;
    }

    private Bytecode readBytecode() throws IOException {
        Bytecode bytecode = new Bytecode();
        for (int remaining = readInstructionCount(); remaining > 0; remaining--) {
            bytecode.getStepInstructions().add(Instructions.create(readString(), readArguments()));
        }
        for (int remaining = readInstructionCount(); remaining > 0; remaining--) {
            SourceInstructions.appendSource(bytecode, readString(), readArguments());
        }
        return bytecode;
    }

    private @Nullable Object[] readArguments() throws IOException {
        int count = readLength();
        if (count > MAX_INITIAL_CAPACITY) {
            return readItems(count).toArray();
        }
        @Nullable Object[] arguments = new Object[count];
        for (int index = 0; index < count; index++) {
            arguments[index] = readQualifiedValue();
        }
        return arguments;
    }

    private int readInstructionCount() throws IOException {
        int count = readLength();
        if (count > QueryLimits.MAX_STEP_COUNT) {
            throw QueryLimits.newLimitError("steps", QueryLimits.MAX_STEP_COUNT);
        }
        return count;
    }
}
