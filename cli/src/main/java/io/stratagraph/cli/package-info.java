/** The {@code stratagraph} command line. */
package io.stratagraph.cli;
