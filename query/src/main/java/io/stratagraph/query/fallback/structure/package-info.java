/**
 * TinkerPop's structure API over one transaction. Everything here is confined to the thread of one request.
 *
 * <p>TinkerPop's steps read one element at a time. To keep that from costing a round trip each, every vertex belongs to
 * the {@code PrefetchGroup} with which it was discovered, and a read that misses the cache is made for its whole prefetch group.
 */
package io.stratagraph.query.fallback.structure;
