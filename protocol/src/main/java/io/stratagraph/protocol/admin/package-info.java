/** The operator protocol: the requests and responses between commands and front servers. */
package io.stratagraph.protocol.admin;
