/** The backup commands. */
package io.stratagraph.cli.backup;
