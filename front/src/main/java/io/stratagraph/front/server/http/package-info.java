/** Queries, status and operator commands over HTTP, and the upgrade to a WebSocket. */
package io.stratagraph.front.server.http;
