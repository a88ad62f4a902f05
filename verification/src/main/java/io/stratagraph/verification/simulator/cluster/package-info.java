/** Starts and restarts production nodes on simulated machines. */
package io.stratagraph.verification.simulator.cluster;
