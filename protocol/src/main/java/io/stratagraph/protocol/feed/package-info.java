/** The change feed: the pull from one partition's log, and the merge of all partitions into whole transactions. */
package io.stratagraph.protocol.feed;
