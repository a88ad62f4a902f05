/** The batches that a bulk loader sends to front servers. */
package io.stratagraph.protocol.load;
