/** Simulator, fault runner, history checker and tests on a running cluster. */
package io.stratagraph.verification;
