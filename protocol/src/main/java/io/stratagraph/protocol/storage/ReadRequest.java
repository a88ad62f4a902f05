package io.stratagraph.protocol.storage;

/** A read of one partition at one snapshot. */
public record ReadRequest(int partition, long readTimestamp, ReadOperation operation) {}
