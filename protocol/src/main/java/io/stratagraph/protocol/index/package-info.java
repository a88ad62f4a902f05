/** Messages that feed index replicas from the intent logs, search them and compare them with storage. */
package io.stratagraph.protocol.index;
