package io.stratagraph.front.server.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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

    @Test
    void passesThePrefixOfAFrameThatIsTooLargeOnlyAtItsEnd() {
        EmbeddedChannel channel = new EmbeddedChannel(new RequestFrameDecoder(CONFIG, _ -> {}));

        channel.writeInbound(
                Unpooled.buffer().writeShort(0x82FF).writeLong(2 << 20).writeZero(Integer.BYTES + (2 << 20) - 1));
        assertThat(channel.inboundMessages()).isEmpty();

        channel.writeInbound(Unpooled.buffer().writeByte(0));
        assertThat(channel.inboundMessages()).hasSize(1);
        channel.finishAndReleaseAll();
    }

    /** The stream has two messages in random fragments with pings between them. Only the first may be too large or evicted. */
    @Test
    void passesAPrefixOfAMessageThatIsTooLargeOrEvictedAndThenTheNextMessage() {
        int maxMessageBytes = 20_000;
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < 1_000; seed++) {
            Random random = new Random(seed);
            AtomicLong bufferedBytes = new AtomicLong();
            RequestFrameDecoder decoder = new RequestFrameDecoder(
                    CONFIG.toBuilder().maxFramePayloadLength(maxMessageBytes).build(), bufferedBytes::set);
            List<String> truncations = new ArrayList<>();
            List<byte[]> received = new ArrayList<>();
            EmbeddedChannel channel = new EmbeddedChannel(
                    decoder,
                    new WebSocketFrameAggregator(2 * maxMessageBytes),
                    new SimpleChannelInboundHandler<BinaryWebSocketFrame>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
                            truncations.add(String.valueOf(decoder.getTruncation()));
                            received.add(ByteBufUtil.getBytes(frame.content()));
                        }
                    });
            ByteBuf stream = Unpooled.buffer();
            byte[] first = writeMessage(stream, 1 + random.nextInt(2 * maxMessageBytes), random);
            byte[] second = writeMessage(stream, 1 + random.nextInt(maxMessageBytes), random);
            boolean isEvicted = false;
            while (stream.isReadable()) {
                channel.writeInbound(stream.readBytes(Math.min(1 << random.nextInt(13), stream.readableBytes())));
                if (received.isEmpty() && bufferedBytes.get() > 5_000 && random.nextInt(20) == 0) {
                    isEvicted = true;
                    decoder.evictMessage(channel.pipeline().context(decoder));
                    channel.runPendingTasks();
                    assertThat(bufferedBytes.get()).as("seed=%d", seed).isLessThan(200);
                }
            }

            String expected = isEvicted ? "EVICTED" : first.length > maxMessageBytes ? "TOO_LARGE" : "null";
            assertThat(truncations).as("seed=%d", seed).containsExactly(expected, "null");
            int firstLength = expected.equals("null") ? first.length : received.getFirst().length;
            assertThat(received).as("seed=%d", seed).containsExactly(Arrays.copyOf(first, firstLength), second);
            assertThat(bufferedBytes).hasValue(0);
            outcomes.add(expected);
            channel.finishAndReleaseAll();
        }
        assertThat(outcomes).hasSize(3);
    }

    /** Appends a random message of {@code byteCount} bytes to {@code stream}, and returns it. */
    static byte[] writeMessage(ByteBuf stream, int byteCount, Random random) {
        byte[] message = new byte[byteCount];
        random.nextBytes(message);
        EmbeddedChannel client = new EmbeddedChannel(new WebSocket13FrameEncoder(true));
        for (int offset = 0; offset < byteCount; ) {
            int end = Math.min(byteCount, offset + 1 + random.nextInt(2 * byteCount));
            ByteBuf fragment = Unpooled.wrappedBuffer(message, offset, end - offset);
            client.writeOutbound(
                    offset == 0
                            ? new BinaryWebSocketFrame(end == byteCount, 0, fragment)
                            : new ContinuationWebSocketFrame(end == byteCount, 0, fragment),
                    new PingWebSocketFrame());
            offset = end;
        }
        for (ByteBuf bytes; (bytes = client.readOutbound()) != null; bytes.release()) {
            stream.writeBytes(bytes);
        }
        return message;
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
