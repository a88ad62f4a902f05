package io.stratagraph.storage.graph;

/** One key and its value. */
record StoredEntry(byte[] key, byte[] value) {}
