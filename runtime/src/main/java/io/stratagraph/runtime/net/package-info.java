/** The Netty event loop and the RPC transport between nodes. */
package io.stratagraph.runtime.net;
