/**
 * Snapshot reads from storage nodes: batching, flow control and failover. Every class is confined to its lane's event loop,
 * and every future completes there.
 */
package io.stratagraph.transaction.read;
