/** Finds the connected components of a snapshot, prints them and writes them back to the graph. */
package io.stratagraph.client.components;
