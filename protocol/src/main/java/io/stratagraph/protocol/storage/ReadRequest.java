package io.stratagraph.protocol.storage;

/** A read of one partition at one snapshot, which is of the recovery {@code epoch}. */
public record ReadRequest(int partition, long epoch, long readTimestamp, ReadOperation operation) {}
