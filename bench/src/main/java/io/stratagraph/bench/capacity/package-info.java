/** The search for the highest rate within the limits, and comparisons at fixed rates, on one warm cluster. */
package io.stratagraph.bench.capacity;
