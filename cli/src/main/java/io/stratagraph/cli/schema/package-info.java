/** The schema file and the {@code schema} commands. */
package io.stratagraph.cli.schema;
