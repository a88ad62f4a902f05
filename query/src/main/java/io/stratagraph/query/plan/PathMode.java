package io.stratagraph.query.plan;

/** What each traverser of a query remembers of its earlier values. */
public enum PathMode {
    NONE,
    /** The last value of each step label. */
    LABELS,
    /** Every value that has a step label. */
    LABEL_HISTORY,
    /** Every value. */
    FULL;

    public boolean growsInLoops() {
        return this == LABEL_HISTORY || this == FULL;
    }
}
