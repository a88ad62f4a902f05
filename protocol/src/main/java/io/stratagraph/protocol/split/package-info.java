/** The messages with which a partition is split. */
package io.stratagraph.protocol.split;
