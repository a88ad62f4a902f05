/** The entry point of a node, and its JVM options. */
package io.stratagraph.server;
