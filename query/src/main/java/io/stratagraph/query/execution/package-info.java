/**
 * Runs logical plans on an event loop. Operators pull batches of traversers from each other, and suspend when a read is
 * pending or the time slice is used up. {@link io.stratagraph.query.execution.QueryDriver} is the entry point.
 */
package io.stratagraph.query.execution;
