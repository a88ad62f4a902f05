package io.stratagraph.front.execution;

import org.jspecify.annotations.Nullable;

/** A hash key that keeps the equal values of different groups apart. */
record GroupedValue(int group, @Nullable Object value) {}
