/** Measures the workload with less memory than data. */
package io.stratagraph.bench.cache;
