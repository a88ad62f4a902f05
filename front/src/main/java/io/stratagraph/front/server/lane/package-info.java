/** The connections of one thread, and the dispatch of their requests over either protocol. */
package io.stratagraph.front.server.lane;
