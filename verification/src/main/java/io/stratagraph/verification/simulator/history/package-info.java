/** Records what clients observe, and checks it against a serial execution on a reference graph. */
package io.stratagraph.verification.simulator.history;
