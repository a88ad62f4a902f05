/**
 * The front cache: vertex rows and edge lists that all lanes of a process share, and that the change streams of the partitions update
 * in place. One event loop of its own changes it; the lanes only read it. See docs/front-cache.md.
 */
package io.stratagraph.transaction.cache;
