package io.stratagraph.front.server.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class UnauthenticatedFrameLimiterTest {
    private static final int SHARED_BYTES = 100_000;

    private record Message(byte[] bytes, boolean isTruncated) {}

    private final Semaphore sharedBytes = new Semaphore(SHARED_BYTES);
    private final List<Message> received = new ArrayList<>();
    private final Random random = new Random(1);

    private EmbeddedChannel openChannel(UnauthenticatedFrameLimiter limiter) {
        return new EmbeddedChannel(
                limiter,
                new RequestFrameDecoder(
                        WebSocketDecoderConfig.newBuilder()
                                .maxFramePayloadLength(1 << 30)
                                .build(),
                        _ -> {}),
                new WebSocketFrameAggregator(1 << 30),
                new SimpleChannelInboundHandler<BinaryWebSocketFrame>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
                        received.add(new Message(ByteBufUtil.getBytes(frame.content()), limiter.isMessageTruncated()));
                    }
                });
    }

    /** Sends a random message in random fragments with pings between them, split into random reads. */
    private byte[] sendMessage(EmbeddedChannel server, int byteCount) {
        ByteBuf stream = Unpooled.buffer();
        byte[] message = RequestFrameDecoderTest.writeMessage(stream, byteCount, random);
        while (stream.isReadable()) {
            server.writeInbound(stream.readBytes(Math.min(stream.readableBytes(), 1 << random.nextInt(18))));
        }
        return message;
    }

    @Test
    void deliversEachMessageWholeOrAsAMarkedPrefixWithinTheBudget() {
        for (int round = 0; round < 200; round++) {
            UnauthenticatedFrameLimiter limiter = new UnauthenticatedFrameLimiter(sharedBytes);
            EmbeddedChannel server = openChannel(limiter);
            int budget = SHARED_BYTES + UnauthenticatedFrameLimiter.UNSHARED_BYTES;
            int sentByteCount = 0;
            int wholeByteCount = 0;
            for (int index = 0; index < 6; index++) {
                byte[] sent = sendMessage(server, 1 + random.nextInt(1 << random.nextInt(6, 19)));
                sentByteCount += sent.length;
                assertThat(received).hasSize(1);
                Message message = received.removeFirst();
                if (message.isTruncated()) {
                    assertThat(sentByteCount).isGreaterThan(budget);
                    assertThat(message.bytes()).isNotEmpty().isEqualTo(Arrays.copyOf(sent, message.bytes().length));
                } else {
                    assertThat(message.bytes()).isEqualTo(sent);
                    wholeByteCount += sent.length;
                }
            }
            assertThat(wholeByteCount).isLessThanOrEqualTo(budget);
            if (random.nextBoolean()) {
                limiter.liftLimit();
                assertThat(sendMessage(server, 2 * budget))
                        .isEqualTo(received.getFirst().bytes());
                assertThat(received.removeFirst().isTruncated()).isFalse();
            }
            server.finishAndReleaseAll();
            assertThat(sharedBytes.availablePermits()).isEqualTo(SHARED_BYTES);
        }
    }

    @Test
    void limitsOneConnectionWhileTheSharedBudgetHasRoom() {
        EmbeddedChannel server = openChannel(new UnauthenticatedFrameLimiter(new Semaphore(Integer.MAX_VALUE)));
        sendMessage(server, UnauthenticatedFrameLimiter.MAX_CONNECTION_BYTES + 1);
        assertThat(received).extracting(Message::isTruncated).containsExactly(true);
        server.finishAndReleaseAll();
    }
}
