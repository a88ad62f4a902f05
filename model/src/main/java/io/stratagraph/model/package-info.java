/** Values, ids, versions, schema, key encoding and errors. */
package io.stratagraph.model;
