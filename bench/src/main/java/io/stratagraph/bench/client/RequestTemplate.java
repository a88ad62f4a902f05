package io.stratagraph.bench.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Bytecode;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.apache.tinkerpop.gremlin.structure.util.empty.EmptyGraph;
import org.apache.tinkerpop.gremlin.util.Tokens;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerTokens;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;

/**
 * The serialized request of one query shape, with gaps for the request id and the arguments.
 *
 * <p>TinkerPop's serializer writes the shape once, with placeholder strings as arguments. GraphBinary counts elements,
 * not bytes, so any value can take a placeholder's position without a change elsewhere.
 */
public final class RequestTemplate {
    /** The request id follows the MIME type with its length, and the version byte. */
    static final int REQUEST_ID_OFFSET = SerTokens.MIME_GRAPHBINARY_V1.length() + 2;

    private static final int REQUEST_ID_LENGTH = 16;
    /** A placeholder with its type code, null flag and length, in a message that is decoded as ISO-8859-1. */
    private static final Pattern PLACEHOLDER = Pattern.compile("\\x03\\x00{4}\\x0Cargument#(\\d{3})");

    /** Constant bytes, followed by an argument unless {@code argumentIndex} is -1. */
    private record Segment(byte[] bytes, int argumentIndex) {}

    private final byte[] header;
    private final List<Segment> segments = new ArrayList<>();

    public RequestTemplate(Query example) {
        List<Object> placeholders = IntStream.range(0, example.arguments().size())
                .<Object>mapToObj(index -> String.format(Locale.ROOT, "argument#%03d", index))
                .toList();
        String message = serializeRequest(example.shape()
                .buildTraversal(EmptyGraph.instance().traversal(), placeholders)
                .asAdmin()
                .getBytecode());
        this.header = toBytes(message.substring(0, REQUEST_ID_OFFSET));
        int start = REQUEST_ID_OFFSET + REQUEST_ID_LENGTH;
        for (Matcher matcher = PLACEHOLDER.matcher(message); matcher.find(start); start = matcher.end()) {
            segments.add(new Segment(
                    toBytes(message.substring(start, matcher.start())), Integer.parseInt(matcher.group(1))));
        }
        segments.add(new Segment(toBytes(message.substring(start)), -1));
    }

    public void writeRequest(ByteBuf buffer, UUID requestId, List<Object> arguments) {
        buffer.writeBytes(header)
                .writeLong(requestId.getMostSignificantBits())
                .writeLong(requestId.getLeastSignificantBits());
        for (Segment segment : segments) {
            buffer.writeBytes(segment.bytes());
            if (segment.argumentIndex() >= 0) {
                writeValue(buffer, arguments.get(segment.argumentIndex()));
            }
        }
    }

    private static void writeValue(ByteBuf buffer, Object value) {
        switch (value) {
            case Long number -> writeType(buffer, DataType.LONG).writeLong(number);
            case Double number -> writeType(buffer, DataType.DOUBLE).writeDouble(number);
            case Boolean flag -> writeType(buffer, DataType.BOOLEAN).writeBoolean(flag);
            case String text ->
                ByteBufUtil.writeUtf8(writeType(buffer, DataType.STRING).writeInt(ByteBufUtil.utf8Bytes(text)), text);
            default ->
                throw new IllegalArgumentException(
                        "Unsupported argument type=" + value.getClass().getName());
        }
    }

    /** Writes the type code, and the flag that says that the value is not null. */
    private static ByteBuf writeType(ByteBuf buffer, DataType type) {
        return buffer.writeByte(type.getCodeByte()).writeByte(0);
    }

    private static String serializeRequest(Bytecode bytecode) {
        RequestMessage message = RequestMessage.build(Tokens.OPS_BYTECODE)
                .processor("traversal")
                .addArg(Tokens.ARGS_GREMLIN, bytecode)
                .addArg(Tokens.ARGS_ALIASES, Map.of("g", "g"))
                .create();
        try {
            ByteBuf buffer = new GraphBinaryMessageSerializerV1()
                    .serializeRequestAsBinary(message, UnpooledByteBufAllocator.DEFAULT);
            String text = buffer.toString(StandardCharsets.ISO_8859_1);
            buffer.release();
            return text;
        } catch (SerializationException exception) {
            throw new IllegalArgumentException("Cannot serialize bytecode=" + bytecode, exception);
        }
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }
}
