/**
 * One replica of a data partition. {@link io.stratagraph.storage.partition.state.PartitionState} is what the log replicates,
 * and {@link io.stratagraph.storage.partition.leader.PartitionLeader} is what a leader adds for the length of its term.
 */
package io.stratagraph.storage.partition;
