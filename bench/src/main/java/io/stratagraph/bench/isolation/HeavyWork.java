package io.stratagraph.bench.isolation;

/** The kinds of work that must not disturb the benchmark's traffic. */
public enum HeavyWork {
    SUPERNODE_READ,
    SCANS,
    REPEATS,
    WITHIN,
    EDGE_DELETION,
    UNREAD_RESULTS
}
