package io.stratagraph.transaction.expiry;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The progress of one front server's expiry. */
final class ExpiryMetrics {
    final Counter examinedElements;
    final Counter removedEdges;
    final Counter removedVertices;
    final Counter passes;
    final Counter failures;

    ExpiryMetrics(MeterRegistry registry) {
        examinedElements =
                createCounter(registry, "examined.elements", "Vertices and edges that scans for expired elements read");
        removedEdges = createCounter(
                registry, "removed.edges", "Expired edges that were removed, without those of expired vertices");
        removedVertices = createCounter(
                registry,
                "removed.vertices",
                "Expired vertices that were dropped, and abandoned drops that were finished");
        passes = createCounter(registry, "passes", "Completed scans of a partition for expired elements");
        failures = createCounter(registry, "failures", "Rounds of expiry that failed and will be repeated");
    }

    private static Counter createCounter(MeterRegistry registry, String name, String description) {
        return Counter.builder("stratagraph.expiry." + name)
                .description(description)
                .register(registry);
    }
}
