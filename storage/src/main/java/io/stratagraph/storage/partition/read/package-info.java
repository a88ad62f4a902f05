/** Snapshot reads on a leader or a follower: when a read may run, and how its result reaches the caller. */
package io.stratagraph.storage.partition.read;
