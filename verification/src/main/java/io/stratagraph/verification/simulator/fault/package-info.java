/** The faults of a simulated run. They know nothing about workloads. */
package io.stratagraph.verification.simulator.fault;
