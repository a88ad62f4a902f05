/** The stored keys and values of a graph, as docs/formats.md describes them. Performs no I/O. */
package io.stratagraph.storage.format;
