/** The bulk loader, and the reader of Amazon Neptune's Gremlin CSV format. */
package io.stratagraph.client.load;
