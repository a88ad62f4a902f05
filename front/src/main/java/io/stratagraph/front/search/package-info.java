/**
 * Searches through the index tier: {@link io.stratagraph.front.search.SearchPlanner} chooses key ranges, and {@link
 * io.stratagraph.front.search.IndexClient} reads them from every shard and verifies each candidate against storage.
 */
package io.stratagraph.front.search;
