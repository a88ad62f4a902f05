/** Connects Raft replicas to a node's event loop, network, write-ahead log and state machines. */
package io.stratagraph.raft.host;
