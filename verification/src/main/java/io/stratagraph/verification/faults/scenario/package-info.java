/** Random faults, and named scenarios with timed targets. */
package io.stratagraph.verification.faults.scenario;
