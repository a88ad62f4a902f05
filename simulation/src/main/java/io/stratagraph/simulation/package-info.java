/** Deterministic implementations of the runtime interfaces, for tests. */
package io.stratagraph.simulation;
