/** Benchmarks in which all requests meet at one vertex. */
package io.stratagraph.bench.contention;
