package io.stratagraph.storage.format;

/** One key and its value. */
public record StoredEntry(byte[] key, byte[] value) {}
