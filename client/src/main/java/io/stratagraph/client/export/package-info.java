/** Writes a snapshot as CSV files. */
package io.stratagraph.client.export;
