package io.stratagraph.front.server.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestFrameDecoderTest {
    private static final WebSocketDecoderConfig CONFIG = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(1 << 20)
            .closeOnProtocolViolation(false)
            .build();

    /** Mostly whole binary messages; then text, fragments, ping, pong, close and a reserved bit. */
    private static final int[] FIRST_BYTES = {
        0x82, 0x82, 0x82, 0x82, 0x82, 0x82, 0x82, 0x82, 0x82, 0x82, 0x81, 0x02, 0x00, 0x80, 0x89, 0x8A, 0x88, 0xC2
    };

    private static final int[] LENGTHS = {0, 1, 7, 8, 9, 60, 125, 125, 126, 127, 300};

    @Test
    void decodesValidAndInvalidStreamsLikeNetty() {
        for (int seed = 0; seed < 5_000; seed++) {
            Random random = new Random(seed);
            ByteBuf stream = Unpooled.buffer();
            for (int count = 0; count < 8; count++) {
                writeFrame(stream, random);
            }
            int readSize = 1 + random.nextInt(seed % 2 == 0 ? 8 : 1_000);

            assertThat(decodeFrames(new RequestFrameDecoder(CONFIG, _ -> {}), stream.duplicate(), readSize))
                    .as("seed=%d", seed)
                    .isEqualTo(decodeFrames(new WebSocket13FrameDecoder(CONFIG), stream.duplicate(), readSize));
        }
    }

    @Test
    void releasesTheBufferOfALargeFrameWhileTheNextIsIncomplete() {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
        EmbeddedChannel channel = new EmbeddedChannel(new RequestFrameDecoder(CONFIG, _ -> {}));
        channel.config().setAllocator(allocator);
        ByteBuf stream =
                allocator.buffer().writeShort(0x82FF).writeLong(1 << 20).writeZero(Integer.BYTES + (1 << 20));

        channel.writeInbound(stream.writeShort(0x8282).writeInt(0).writeByte(1));
        channel.<WebSocketFrame>readInbound().release();
        assertThat(allocator.metric().usedHeapMemory()).isLessThan(1 << 10);

        channel.writeInbound(Unpooled.buffer().writeByte(2));
        assertThat(ByteBufUtil.hexDump(channel.<WebSocketFrame>readInbound().content()))
                .isEqualTo("0102");
    }

    /** A few frames lack the mask bit, or have a longer length field than they need. */
    private static void writeFrame(ByteBuf stream, Random random) {
        int length = LENGTHS[random.nextInt(LENGTHS.length)];
        int maskBit = random.nextInt(50) == 0 ? 0 : 0x80;
        stream.writeByte(FIRST_BYTES[random.nextInt(FIRST_BYTES.length)]);
        if (random.nextInt(50) == 0) {
            stream.writeByte(maskBit | 127).writeLong(length);
        } else if (length > 125 || random.nextInt(50) == 0) {
            stream.writeByte(maskBit | 126).writeShort(length);
        } else {
            stream.writeByte(maskBit | length);
        }
        byte[] keyAndPayload = new byte[Integer.BYTES + length];
        random.nextBytes(keyAndPayload);
        stream.writeBytes(keyAndPayload);
    }

    private static List<String> decodeFrames(ChannelHandler decoder, ByteBuf stream, int readSize) {
        EmbeddedChannel channel = new EmbeddedChannel(decoder);
        List<String> events = new ArrayList<>();
        while (stream.isReadable()) {
            try {
                channel.writeInbound(stream.readBytes(Math.min(readSize, stream.readableBytes())));
            } catch (DecoderException e) {
                events.add(e.getMessage());
            }
        }
        for (WebSocketFrame frame = channel.readInbound(); frame != null; frame = channel.readInbound()) {
            events.add(frame.getClass() + " " + frame.isFinalFragment() + " " + ByteBufUtil.hexDump(frame.content()));
            frame.release();
        }
        channel.finishAndReleaseAll();
        return events;
    }
}
