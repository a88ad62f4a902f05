/** Removes expired elements, and vertices of any degree, in ordinary transactions of the background class. */
package io.stratagraph.transaction.expiry;
