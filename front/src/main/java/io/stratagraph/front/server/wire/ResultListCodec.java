package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.stratagraph.front.server.driver.DriverProfile;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.io.Buffer;
import org.apache.tinkerpop.gremlin.structure.io.binary.DataType;
import org.apache.tinkerpop.gremlin.structure.io.binary.GraphBinaryReader;
import org.apache.tinkerpop.gremlin.util.ser.NettyBufferFactory;
import org.jspecify.annotations.Nullable;

/** The results stored with an idempotency key, as a GraphBinary 1 list, so that a resend may use any wire format. */
public final class ResultListCodec implements Codec<List<@Nullable Object>> {
    public static final ResultListCodec INSTANCE = new ResultListCodec();

    private ResultListCodec() {}

    @Override
    public void encode(ByteWriter writer, List<@Nullable Object> results) {
        ByteWriter bytes = new ByteWriter();
        try {
            new GraphBinaryEncoder(bytes, DriverProfile.UNKNOWN).writeQualifiedValue(results);
        } catch (IOException e) {
            throw StratagraphException.invalidRequest(
                    "cannot store the results with idempotencyKey: " + e.getMessage());
        }
        writer.writeBytes(bytes.toByteArray());
    }

    @Override
    public List<@Nullable Object> decode(ByteReader reader) {
        try {
            return new OrderPreservingReader().read(wrapBuffer(Unpooled.wrappedBuffer(reader.readBytes())));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode the results stored with an idempotency key", e);
        }
    }

    /** Returns {@code results} as a resend gets them. GraphBinary lacks some types, such as that of a map's entry. */
    public List<@Nullable Object> toStoredForm(List<@Nullable Object> results) {
        return fromBytes(toBytes(results));
    }

    private static Buffer wrapBuffer(ByteBuf bytes) {
        return new NettyBufferFactory().create(bytes);
    }

    /** TinkerPop's reader builds a {@code HashSet}, which loses the order of a sorted result. */
    private static final class OrderPreservingReader extends GraphBinaryReader {
        @Override
        @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
        public <T> T read(Buffer buffer) throws IOException {
            int startIndex = buffer.readerIndex();
            if (buffer.readByte() != DataType.SET.getCodeByte() || buffer.readByte() != 0) {
                return super.read(buffer.readerIndex(startIndex));
            }
            return (T) new LinkedHashSet<Object>(readValue(buffer, List.class, false));
        }
    }
}
