/** Counts what each operation of the benchmark costs on a simulated cluster. */
package io.stratagraph.verification.simulator.cost;
