/** What each stock driver can read, and what it sends differently from what its program meant. */
package io.stratagraph.front.server.driver;
