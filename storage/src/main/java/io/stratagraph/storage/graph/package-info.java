/**
 * The versioned graph state of partition replicas. {@link io.stratagraph.storage.graph.GraphEngine} opens one {@link
 * io.stratagraph.storage.graph.GraphStore} per replica.
 */
package io.stratagraph.storage.graph;
