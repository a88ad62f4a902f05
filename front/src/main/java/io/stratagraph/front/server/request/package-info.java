/** One request, from its options to its results or its error, whatever its connection and its session. */
package io.stratagraph.front.server.request;
