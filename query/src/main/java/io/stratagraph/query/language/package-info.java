/** Turns what a client sends, bytecode or a gremlin-lang script, into a checked {@code Query}. Performs no I/O. */
package io.stratagraph.query.language;
