/** The operations of the workload, their deterministic schedule and their Gremlin form. */
package io.stratagraph.bench.traffic;
