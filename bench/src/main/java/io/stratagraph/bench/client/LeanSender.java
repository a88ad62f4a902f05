package io.stratagraph.bench.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stratagraph.model.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/**
 * Sends the stock driver's messages without its serialization, thread handoffs and flush per request. All methods but
 * {@link #getConnectedFuture} run on one event loop. Like a load balancer, it skips endpoints that are disconnected.
 */
public final class LeanSender implements Sender {
    private final int endpointCount;
    /** Connection {@code i} leads to endpoint {@code i % endpointCount}. */
    private final List<LeanConnection> connections = new ArrayList<>();

    private final Map<Query.Shape, RequestTemplate> templates = new HashMap<>();

    public LeanSender(EventLoop loop, Servers servers, int connectionsPerEndpoint) {
        this.endpointCount = servers.endpoints().size();
        for (int index = 0; index < endpointCount * connectionsPerEndpoint; index++) {
            connections.add(
                    new LeanConnection(loop, servers, servers.endpoints().get(index % endpointCount)));
        }
    }

    /** Creates event loops of the transport that the connections use. */
    public static EventLoopGroup createEventLoops(int threadCount) {
        ThreadFactory threadFactory = new DefaultThreadFactory("bench-sender", true);
        return Epoll.isAvailable()
                ? new EpollEventLoopGroup(threadCount, threadFactory)
                : new NioEventLoopGroup(threadCount, threadFactory);
    }

    /** Returns a future that completes once every connection has made its first attempt. */
    public CompletableFuture<Void> getConnectedFuture() {
        return CompletableFuture.allOf(
                connections.stream().map(LeanConnection::getFirstAttemptFuture).toArray(CompletableFuture[]::new));
    }

    @Override
    public CompletableFuture<List<Object>> send(int endpointIndex, Query query) {
        for (int offset = 0; offset < endpointCount; offset++) {
            LeanConnection connection = connections.get((endpointIndex + offset) % connections.size());
            if (connection.canSend()) {
                return connection.send(
                        templates.computeIfAbsent(query.shape(), _ -> new RequestTemplate(query)), query.arguments());
            }
        }
        return CompletableFuture.failedFuture(
                new RequestFailure(ErrorCode.RETRYABLE, "Every connection is closed or has too many open requests"));
    }

    /** Chooses the connection with the fewest open requests. */
    @Override
    public int chooseEndpointIndex(int defaultIndex) {
        int bestIndex = defaultIndex;
        int bestCount = Integer.MAX_VALUE;
        for (int index = defaultIndex; index < defaultIndex + connections.size(); index++) {
            LeanConnection connection = connections.get(index % connections.size());
            if (connection.canSend() && connection.getOpenRequestCount() < bestCount) {
                bestIndex = index;
                bestCount = connection.getOpenRequestCount();
            }
        }
        return bestIndex;
    }

    @Override
    public void flush() {
        connections.forEach(LeanConnection::flush);
    }

    /** Stops reading from the open connections, like a client that hangs. */
    public void pauseReading() {
        connections.forEach(connection -> connection.setReading(false));
    }

    /** Resumes reading, and from now on completes each request without its results. */
    public void drainResponses() {
        connections.forEach(LeanConnection::drainResponses);
    }

    @Override
    public void close() {
        connections.forEach(LeanConnection::close);
    }
}
