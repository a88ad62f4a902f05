/** The schema commands. */
package io.stratagraph.cli.schema;
