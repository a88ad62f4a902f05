/**
 * The index tier. An {@link io.stratagraph.index.IndexNode} holds replicas of index shards; each applies the intent
 * logs of its partitions in order and responds to searches with a superset of the postings that were live at a snapshot.
 */
package io.stratagraph.index;
