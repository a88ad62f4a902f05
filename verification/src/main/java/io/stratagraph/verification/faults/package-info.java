/** The fault runner for real processes. It uses only the public interface, and shares no code with the simulator. */
package io.stratagraph.verification.faults;
