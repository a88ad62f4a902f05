/** The metadata partition: the cluster map, timestamps and heartbeats. */
package io.stratagraph.storage.metadata;
