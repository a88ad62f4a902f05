package io.stratagraph.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private long nowMillis;
    private final FrameDecoder decoder = new FrameDecoder(100, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
    private final EmbeddedChannel channel = new EmbeddedChannel(decoder);

    @Test
    void frameIsInTransitOnlyWhileItsBytesKeepArriving() {
        channel.writeInbound(Unpooled.copyInt(3));
        assertThat(decoder.isFrameInTransit()).isFalse();
        receiveByteAfter(100);
        assertThat(decoder.isFrameInTransit()).isTrue();
        nowMillis += 300;
        assertThat(decoder.isFrameInTransit()).isFalse();
        receiveByteAfter(0);
        assertThat(decoder.isFrameInTransit()).isTrue();
        receiveByteAfter(100);
        assertThat(decoder.isFrameInTransit()).isFalse();
        assertThat(channel.finishAndReleaseAll()).as("the frame is passed on").isTrue();
    }

    private void receiveByteAfter(long delayMillis) {
        nowMillis += delayMillis;
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
    }
}
