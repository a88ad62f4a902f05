package io.stratagraph.runtime.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.runtime.NodeAddress;
import io.stratagraph.runtime.RpcException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * The client end of a connection. Requests queue until the handshake succeeds, so every call of a connection that
 * closes before then fails as {@code NOT_SENT}. A closed connection is replaced, never reopened.
 */
final class OutboundConnection extends Connection {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    private final NodeAddress address;

    OutboundConnection(NettyRpc rpc, NodeAddress address) {
        super(rpc);
        this.address = address;
    }

    NodeAddress getAddress() {
        return address;
    }

    void connect() {
        Callable<InetSocketAddress> resolve = () -> new InetSocketAddress(address.host(), address.port());
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
        if (literal != null) {
            connectTo(new InetSocketAddress(literal, address.port()));
        } else {
            rpc.getLoop().runInBackground(resolve).thenAccept(this::connectTo);
        }
    }

    @Override
    void onMessage(int status, long callId, ByteReader payload) {
        PendingCalls.Call<?> call = rpc.getPendingCalls().remove(callId, this);
        if (call != null) {
            complete(call, status, payload);
        }
    }

    @Override
    void onClosed(String reason) {
        RpcException.Kind kind = isEstablished() ? RpcException.Kind.CONNECTION_LOST : RpcException.Kind.NOT_SENT;
        rpc.onOutboundClosed(this, new RpcException(kind, "Connection to " + address + " failed: " + reason));
    }

    private void connectTo(InetSocketAddress socketAddress) {
        if (socketAddress.isUnresolved() || !isOpen()) {
            close("unknown host");
            return;
        }
        new Bootstrap()
                .group(rpc.getLoop().getNettyLoop())
                .channel(NettyTransport.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(NettyTransport.createInitializer(channel -> attach(channel, address)))
                .connect(socketAddress)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        close(String.valueOf(result.cause().getMessage()));
                    }
                });
    }

    private static <R> void complete(PendingCalls.Call<R> call, int status, ByteReader payload) {
        CompletableFuture<R> future = call.future();
        try {
            switch (status) {
                case STATUS_OK -> future.complete(call.method().responseCodec().decode(payload));
                case STATUS_ERROR -> future.completeExceptionally(ErrorCodecs.ERROR.decode(payload));
                default -> future.completeExceptionally(ErrorCodecs.RPC_ERROR.decode(payload));
            }
        } catch (RuntimeException e) {
            future.completeExceptionally(new RpcException(
                    RpcException.Kind.REMOTE_FAILURE, "Cannot decode the response to " + call.method() + ": " + e));
        }
    }
}
