/** Latency measurements, server resource usage and the benchmark report. */
package io.stratagraph.bench.report;
