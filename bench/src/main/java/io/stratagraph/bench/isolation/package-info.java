/** Measures how heavy queries affect the benchmark's traffic. */
package io.stratagraph.bench.isolation;
