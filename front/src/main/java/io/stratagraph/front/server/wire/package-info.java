/** The message formats of the Gremlin Server protocol: GraphBinary 1 and GraphSON 3. */
package io.stratagraph.front.server.wire;
