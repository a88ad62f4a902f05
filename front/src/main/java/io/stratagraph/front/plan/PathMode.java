package io.stratagraph.front.plan;

/** How much of its history a traverser keeps. */
public enum PathMode {
    NONE,
    /** Only the last value of each step label. */
    LABELS,
    FULL
}
