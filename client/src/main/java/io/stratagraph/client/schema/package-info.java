/** Reads schema files and applies them. */
package io.stratagraph.client.schema;
