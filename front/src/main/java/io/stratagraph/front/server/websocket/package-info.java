/** The Gremlin Server protocol over a WebSocket. */
package io.stratagraph.front.server.websocket;
