package io.stratagraph.model;

import io.stratagraph.model.codec.Codec;

/** Orders writes: by commit timestamp, and by the transaction id where timestamps tie. */
public record Version(long commitTimestamp, long transactionId) implements Comparable<Version> {
    public static final Version ZERO = new Version(0, 0);

    public static final Codec<Version> CODEC = Codec.of(
            (writer, version) -> {
                writer.writeLong(version.commitTimestamp);
                writer.writeLong(version.transactionId);
            },
            reader -> new Version(reader.readLong(), reader.readLong()));

    @Override
    public int compareTo(Version other) {
        int order = Long.compare(commitTimestamp, other.commitTimestamp);
        return order != 0 ? order : Long.compare(transactionId, other.transactionId);
    }
}
