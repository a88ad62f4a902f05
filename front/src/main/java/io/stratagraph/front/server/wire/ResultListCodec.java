package io.stratagraph.front.server.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.tinkerpop.gremlin.structure.io.Buffer;
import org.apache.tinkerpop.gremlin.structure.io.binary.GraphBinaryReader;
import org.apache.tinkerpop.gremlin.util.ser.NettyBufferFactory;
import org.jspecify.annotations.Nullable;

/** The results stored with an idempotency key, as a GraphBinary 1 list, so that a resend may use any wire format. */
public final class ResultListCodec implements Codec<List<@Nullable Object>> {
    public static final ResultListCodec INSTANCE = new ResultListCodec();

    private ResultListCodec() {}

    @Override
    public void encode(ByteWriter writer, List<@Nullable Object> results) {
        ByteBuf bytes = Unpooled.buffer();
        try {
            new GraphBinaryEncoder(bytes, DriverProfile.UNKNOWN).write(results, wrapBuffer(bytes));
        } catch (IOException e) {
            throw StratagraphException.invalidRequest(
                    "cannot store the results with idempotencyKey: " + e.getMessage());
        }
        writer.writeBytes(ByteBufUtil.getBytes(bytes));
    }

    @Override
    public List<@Nullable Object> decode(ByteReader reader) {
        try {
            return new GraphBinaryReader().read(wrapBuffer(Unpooled.wrappedBuffer(reader.readBytes())));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode the results stored with an idempotency key", e);
        }
    }

    private static Buffer wrapBuffer(ByteBuf bytes) {
        return new NettyBufferFactory().create(bytes);
    }
}
