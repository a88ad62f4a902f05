/**
 * Snapshot reads and buffered writes below TinkerPop. Every class is confined to its lane's event loop, and every future
 * completes there. {@link io.stratagraph.transaction.TransactionManager} is the entry point.
 */
package io.stratagraph.transaction;
