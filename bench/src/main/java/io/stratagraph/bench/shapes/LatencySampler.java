package io.stratagraph.bench.shapes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Repeats a request sequentially for {@code duration}, and at least {@code minSampleCount} times. */
public record LatencySampler(Duration duration, int minSampleCount) {
    public double measureMedianMillis(Runnable request) {
        List<Long> latencyNanos = new ArrayList<>();
        long endNanos = System.nanoTime() + duration.toNanos();
        while (latencyNanos.size() < minSampleCount || System.nanoTime() - endNanos < 0) {
            long startNanos = System.nanoTime();
            request.run();
            latencyNanos.add(System.nanoTime() - startNanos);
        }
        latencyNanos.sort(null);
        return latencyNanos.get(latencyNanos.size() / 2) / 1e6;
    }
}
