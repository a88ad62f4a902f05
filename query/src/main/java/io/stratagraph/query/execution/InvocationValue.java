package io.stratagraph.query.execution;

import org.jspecify.annotations.Nullable;

/** A hash key that keeps the equal values of different invocations apart. */
record InvocationValue(int invocation, @Nullable Object value) {}
