/** The files of a backup, and their export and import. */
package io.stratagraph.client.backup;
