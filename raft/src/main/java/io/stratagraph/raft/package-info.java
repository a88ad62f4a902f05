/** Consensus core and the shared write-ahead log. */
package io.stratagraph.raft;
