package io.stratagraph.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestFramesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7, 8, 9, 125, 126, 127, 65_535, 65_536})
    void encodesFramesThatNettyDecodes(int length) {
        Random random = new Random(length);
        byte[][] payloads = {new byte[length], new byte[length + 3]};
        ByteBuf frames = Unpooled.buffer();
        for (byte[] payload : payloads) {
            random.nextBytes(payload);
            RequestFrames.appendFrame(frames, Unpooled.wrappedBuffer(payload), random.nextInt());
        }
        EmbeddedChannel server = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, 1 << 20));

        server.writeInbound(frames);

        for (byte[] payload : payloads) {
            BinaryWebSocketFrame frame = server.readInbound();
            assertThat(frame.isFinalFragment()).isTrue();
            assertThat(ByteBufUtil.getBytes(frame.content())).isEqualTo(payload);
            frame.release();
        }
        assertThat(server.finish()).isFalse();
    }
}
