/** The changes that follow a backup, and the graph at any time among them. */
package io.stratagraph.client.archive;
