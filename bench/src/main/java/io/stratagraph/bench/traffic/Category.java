package io.stratagraph.bench.traffic;

/** The classes of operations, with their p99 latency limits on one host. */
public enum Category {
    WRITE(30),
    TRAVERSAL(20),
    SEARCH(20);

    private final int latencyLimitMillis;

    Category(int latencyLimitMillis) {
        this.latencyLimitMillis = latencyLimitMillis;
    }

    public int getLatencyLimitMillis() {
        return latencyLimitMillis;
    }
}
