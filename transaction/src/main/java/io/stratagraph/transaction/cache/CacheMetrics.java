package io.stratagraph.transaction.cache;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of a {@link FrontCache}. */
final class CacheMetrics {
    final Counter hits;
    final Counter misses;
    final Counter fills;
    final Counter scannedVertices;
    final Counter syncs;
    final Counter streamBytes;
    final Counter changes;
    final Counter restarts;

    CacheMetrics(MeterRegistry registry) {
        hits = register(registry, "hits", "Keys that the front cache served");
        misses = register(registry, "misses", "Keys that the front cache passed on to storage");
        fills = register(registry, "fills", "Rows and lists that the front cache read from storage");
        scannedVertices =
                register(registry, "scanned.vertices", "Vertices that the front cache examined to load its filters");
        syncs = register(registry, "syncs", "Calls for the change streams of a storage node");
        streamBytes = register(registry, "stream.bytes", "Bytes of change events received");
        changes = register(registry, "changes", "Changes of cached rows and lists that the front cache received");
        restarts = register(registry, "restarts", "Times that the cache of a partition started empty");
    }

    private static Counter register(MeterRegistry registry, String name, String description) {
        return Counter.builder("stratagraph.front.cache." + name)
                .description(description)
                .register(registry);
    }
}
