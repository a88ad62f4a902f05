/** Makes the JVM compile a node's request paths before the node reports ready. */
package io.stratagraph.server.warmup;
