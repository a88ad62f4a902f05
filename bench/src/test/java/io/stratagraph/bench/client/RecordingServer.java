package io.stratagraph.bench.client;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.stratagraph.runtime.NodeAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.tinkerpop.gremlin.util.message.RequestMessage;
import org.apache.tinkerpop.gremlin.util.message.ResponseMessage;
import org.apache.tinkerpop.gremlin.util.ser.GraphBinaryMessageSerializerV1;
import org.apache.tinkerpop.gremlin.util.ser.SerializationException;

/** A Gremlin server on a free loopback port that records request frames and answers as the test says. */
final class RecordingServer implements AutoCloseable {
    private static final GraphBinaryMessageSerializerV1 SERIALIZER = new GraphBinaryMessageSerializerV1();

    final List<byte[]> frames = new CopyOnWriteArrayList<>();
    final NodeAddress address;
    private final EventLoopGroup group = new NioEventLoopGroup(1);

    RecordingServer(Function<RequestMessage, List<ResponseMessage>> responder) {
        Channel listener = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(1 << 16),
                                        new WebSocketServerProtocolHandler("/gremlin"),
                                        new FrameHandler(responder));
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
        this.address = new NodeAddress("127.0.0.1", ((InetSocketAddress) listener.localAddress()).getPort());
    }

    private final class FrameHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
        private final Function<RequestMessage, List<ResponseMessage>> responder;

        FrameHandler(Function<RequestMessage, List<ResponseMessage>> responder) {
            this.responder = responder;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame)
                throws SerializationException {
            frames.add(ByteBufUtil.getBytes(frame.content()));
            int mimeTypeLength = frame.content().readByte();
            RequestMessage request =
                    SERIALIZER.deserializeRequest(frame.content().skipBytes(mimeTypeLength));
            for (ResponseMessage response : responder.apply(request)) {
                context.writeAndFlush(
                        new BinaryWebSocketFrame(SERIALIZER.serializeResponseAsBinary(response, context.alloc())));
            }
        }
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
