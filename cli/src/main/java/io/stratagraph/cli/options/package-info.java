/** The options that several commands share. */
package io.stratagraph.cli.options;
