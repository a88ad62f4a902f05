/** Applies the batches of a bulk load as ordinary transactions. */
package io.stratagraph.front.load;
