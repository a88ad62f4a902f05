/** The change stream, with which a partition's leader keeps the caches of front servers coherent. */
package io.stratagraph.protocol.stream;
