package io.stratagraph.index;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of an index node. */
record IndexMetrics(Counter appliedRecords, Counter pulls, Counter searches, Counter lagRefusals, Counter rebuilds) {

    static IndexMetrics register(MeterRegistry registry) {
        return new IndexMetrics(
                Counter.builder("stratagraph.index.applied.records")
                        .description("Intent records applied")
                        .register(registry),
                Counter.builder("stratagraph.index.pulls")
                        .description("Pulls of intent records from storage")
                        .register(registry),
                Counter.builder("stratagraph.index.searches")
                        .description("Search requests")
                        .register(registry),
                Counter.builder("stratagraph.index.lag.refusals")
                        .description("Searches refused during catch-up")
                        .register(registry),
                Counter.builder("stratagraph.index.rebuilds")
                        .description("Rebuilds after a trimmed intent log or a repair")
                        .register(registry));
    }
}
