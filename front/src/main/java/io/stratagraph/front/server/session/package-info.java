/** Sessions and their {@code g.tx()} transactions. */
package io.stratagraph.front.server.session;
