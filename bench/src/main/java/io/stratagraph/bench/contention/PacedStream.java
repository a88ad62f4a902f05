package io.stratagraph.bench.contention;

import io.stratagraph.bench.report.Latencies;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/** One kind of request at a fixed rate, open loop. Latency counts from the intended send time. */
public record PacedStream(int rate, int warmUpSeconds, int durationSeconds) {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    int getRequestCount() {
        return Math.multiplyExact(rate, warmUpSeconds + durationSeconds);
    }

    /** Calls {@code sendRequest} with each index on a new thread. The future completes after the last response. */
    CompletableFuture<Latencies.Summary> start(IntFunction<CompletableFuture<?>> sendRequest) {
        return CompletableFuture.supplyAsync(
                () -> sendAll(sendRequest), task -> Thread.ofPlatform().daemon().start(task));
    }

    private Latencies.Summary sendAll(IntFunction<CompletableFuture<?>> sendRequest) {
        Latencies latencies = new Latencies();
        Semaphore completions = new Semaphore(0);
        long startNanos = System.nanoTime();
        for (int index = 0; index < getRequestCount(); index++) {
            long intendedNanos = startNanos + index * 1_000_000_000L / rate;
            boolean isMeasured = index >= rate * warmUpSeconds;
            while (System.nanoTime() < intendedNanos) {
                LockSupport.parkNanos(intendedNanos - System.nanoTime());
            }
            sendRequest
                    .apply(index)
                    .orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .whenComplete((_, error) -> {
                        long latencyNanos = error == null ? System.nanoTime() - intendedNanos : TIMEOUT.toNanos();
                        if (isMeasured) {
                            synchronized (latencies) {
                                latencies.record(latencyNanos / 1000, error != null);
                            }
                        }
                        completions.release();
                    });
        }
        completions.acquireUninterruptibly(getRequestCount());
        return latencies.summarize();
    }
}
