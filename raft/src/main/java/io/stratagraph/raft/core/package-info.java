/** The Raft protocol of one replica. It has no clock, thread, socket or file: the host injects them. */
package io.stratagraph.raft.core;
