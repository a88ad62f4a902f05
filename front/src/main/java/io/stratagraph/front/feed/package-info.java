/** Serves the change feed to clients, as one JSON line per transaction. */
package io.stratagraph.front.feed;
