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

    /** Returns the highest version with {@code commitTimestamp}. */
    public static Version getLastAt(long commitTimestamp) {
        return new Version(commitTimestamp, Long.MAX_VALUE);
    }

    public static Version max(Version first, Version second) {
        return first.compareTo(second) >= 0 ? first : second;
    }

    /** Returns the highest version below this one. */
    public Version getPredecessor() {
        return transactionId == Long.MIN_VALUE
                ? getLastAt(commitTimestamp - 1)
                : new Version(commitTimestamp, transactionId - 1);
    }

    @Override
    public int compareTo(Version other) {
        int order = Long.compare(commitTimestamp, other.commitTimestamp);
        return order != 0 ? order : Long.compare(transactionId, other.transactionId);
    }
}
