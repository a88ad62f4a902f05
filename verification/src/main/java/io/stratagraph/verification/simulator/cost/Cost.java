package io.stratagraph.verification.simulator.cost;

import java.util.Locale;

/**
 * What is counted per operation. Any change to the code gives a seed another execution, with other batches, so each count
 * has a margin by which it may exceed its recorded value: a share of that value, and a constant for values near 0.
 */
enum Cost {
    /** Sequential round trips between any nodes, from the request to its response, on an otherwise idle cluster. */
    ROUND_TRIPS(0, 0.2),

    /** Requests and responses between nodes. */
    MESSAGES(0.10, 0.3),

    MESSAGE_BYTES(0.05, 20),

    /** Keys that storage nodes read for front servers. */
    KEY_READS(0.05, 0.1),

    /** Bytes in the write-ahead logs of all replicas. */
    LOG_BYTES(0.05, 10),

    FRONT_ALLOCATED(0.05, 200),
    STORAGE_ALLOCATED(0.25, 500),
    INDEX_ALLOCATED(0.10, 400);

    private final double relativeMargin;
    private final double absoluteMargin;

    Cost(double relativeMargin, double absoluteMargin) {
        this.relativeMargin = relativeMargin;
        this.absoluteMargin = absoluteMargin;
    }

    double computeMargin(double recordedValue) {
        return recordedValue * relativeMargin + absoluteMargin;
    }

    String formatValue(double value) {
        return String.format(Locale.ROOT, absoluteMargin < 1 ? "%.2f" : "%.0f", value);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
