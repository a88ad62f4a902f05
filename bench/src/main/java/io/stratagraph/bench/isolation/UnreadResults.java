package io.stratagraph.bench.isolation;

import io.netty.channel.EventLoopGroup;
import io.stratagraph.bench.client.LeanSender;
import io.stratagraph.bench.client.Query;
import io.stratagraph.bench.client.Servers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Clients that each request a large result on a connection of their own, and read it only after the interval. */
final class UnreadResults implements HeavyClients {
    private static final int CLIENT_COUNT = 150;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

    private final EventLoopGroup loop = LeanSender.createEventLoops(1);
    private final LeanSender sender;
    private final Query query;

    UnreadResults(Servers servers, Query query) {
        this.query = query;
        this.sender = new LeanSender(
                loop.next(),
                servers,
                Math.ceilDiv(CLIENT_COUNT, servers.endpoints().size()));
        sender.getConnectedFuture().join();
    }

    @Override
    public void sendRequests(long endNanos, OutcomeCounter outcomes) throws InterruptedException {
        List<CompletableFuture<List<Object>>> responses =
                CompletableFuture.supplyAsync(this::sendWithoutReading, loop).join();
        TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
        loop.execute(sender::drainResponses);
        for (CompletableFuture<?> response : responses) {
            try {
                response.get(endNanos + READ_TIMEOUT.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
                outcomes.recordSuccess();
            } catch (ExecutionException e) {
                // Closing the connection is how a front server refuses to hold more unread output.
                outcomes.recordRefusal(String.valueOf(response.exceptionNow().getMessage()));
            } catch (TimeoutException e) {
                outcomes.recordMissingAnswer("No response within timeout=" + READ_TIMEOUT);
            }
        }
    }

    private List<CompletableFuture<List<Object>>> sendWithoutReading() {
        sender.pauseReading();
        List<CompletableFuture<List<Object>>> responses = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> sender.send(index, query))
                .toList();
        sender.flush();
        return responses;
    }

    @Override
    public void close() {
        CompletableFuture.runAsync(sender::close, loop).join();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
}
