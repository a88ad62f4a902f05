package io.stratagraph.index;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of an index node. */
record IndexMetrics(Counter appliedRecords, Counter pulls, Counter searches, Counter lagRefusals, Counter rebuilds) {

    static IndexMetrics register(MeterRegistry registry) {
        return new IndexMetrics(
                registry.counter("stratagraph.index.applied.records"),
                registry.counter("stratagraph.index.pulls"),
                registry.counter("stratagraph.index.searches"),
                registry.counter("stratagraph.index.lag.refusals"),
                registry.counter("stratagraph.index.rebuilds"));
    }
}
