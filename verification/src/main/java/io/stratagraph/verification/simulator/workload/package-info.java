/** The transactions that simulated clients run. They know nothing about faults. */
package io.stratagraph.verification.simulator.workload;
