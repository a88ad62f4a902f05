/** Gremlin clients: a lean Netty sender and the stock driver, behind one interface. */
package io.stratagraph.bench.client;
