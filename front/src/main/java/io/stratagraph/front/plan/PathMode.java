package io.stratagraph.front.plan;

/** How much of its history a traverser keeps. */
public enum PathMode {
    NONE,
    /** Only the values that have a step label. */
    LABELS,
    FULL
}
