/** The {@code index} commands. */
package io.stratagraph.cli.index;
