/** The messages with which a backup reads one snapshot of all partitions. */
package io.stratagraph.protocol.backup;
