/**
 * The versioned graph state of partition replicas. {@link io.stratagraph.storage.graph.GraphEngine} opens one {@link
 * io.stratagraph.storage.graph.GraphStore} per replica; only this package knows the key layout.
 */
package io.stratagraph.storage.graph;
