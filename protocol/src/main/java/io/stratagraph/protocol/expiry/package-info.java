/** What front servers ask storage nodes in order to remove expired and marked elements. */
package io.stratagraph.protocol.expiry;
