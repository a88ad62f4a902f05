/**
 * Searches through the index tier: {@link io.stratagraph.transaction.search.SearchPlanner} chooses key ranges, and {@link
 * io.stratagraph.transaction.search.IndexClient} reads them from every shard and verifies each candidate against storage.
 */
package io.stratagraph.transaction.search;
