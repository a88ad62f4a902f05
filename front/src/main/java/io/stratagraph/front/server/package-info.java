/** The Gremlin port of a front server: WebSocket, HTTP and operator commands. A connection stays on one lane. */
package io.stratagraph.front.server;
