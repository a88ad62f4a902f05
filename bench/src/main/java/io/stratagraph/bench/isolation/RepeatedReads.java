package io.stratagraph.bench.isolation;

import io.stratagraph.bench.client.RequestFailure;
import io.stratagraph.bench.client.StockSender;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.tinkerpop.gremlin.process.traversal.Traversal;

/** Closed-loop clients that each repeat {@code traversal}. */
record RepeatedReads(StockSender sender, int clientCount, Traversal<?, ?> traversal) implements HeavyClients {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    @Override
    public void sendRequests(long endNanos, OutcomeCounter outcomes) {
        try (ExecutorService clients = Executors.newFixedThreadPool(clientCount)) {
            IntStream.range(0, clientCount)
                    .forEach(index -> clients.execute(() -> runClient(index, endNanos, outcomes)));
        }
    }

    private void runClient(int endpointIndex, long endNanos, OutcomeCounter outcomes) {
        do {
            try {
                sender.execute(endpointIndex, traversal);
                outcomes.recordSuccess();
            } catch (RequestFailure failure) {
                outcomes.recordFailure(failure);
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        } while (System.nanoTime() < endNanos);
    }
}
