/**
 * Decides where replicas and leaders belong, and moves them there. The metadata leader edits the placements in the
 * cluster map; the leader of each Raft group makes its configuration follow its placement.
 */
package io.stratagraph.storage.placement;
