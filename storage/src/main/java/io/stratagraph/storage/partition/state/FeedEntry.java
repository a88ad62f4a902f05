package io.stratagraph.storage.partition.state;

import io.stratagraph.model.Version;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.protocol.feed.FeedRecord;

/**
 * One position of a {@link FeedLog}: a commit's encoded mutations, or the next fragment of them.
 *
 * @param highestTimestamp at least the commit timestamp of this entry and of all before it. It never decreases
 * @param floor below the commit timestamp of this entry and of all after it
 */
public record FeedEntry(Version version, long highestTimestamp, long floor, long schemaVersion, byte[] fragment) {
    static final Codec<FeedEntry> CODEC = Codec.of(
            (writer, entry) -> {
                Version.CODEC.encode(writer, entry.version);
                writer.writeVarLong(entry.highestTimestamp - entry.version.commitTimestamp());
                writer.writeVarLong(entry.version.commitTimestamp() - entry.floor);
                writer.writeVarLong(entry.schemaVersion);
                writer.writeBytes(entry.fragment);
            },
            reader -> {
                Version version = Version.CODEC.decode(reader);
                return new FeedEntry(
                        version,
                        version.commitTimestamp() + reader.readVarLong(),
                        version.commitTimestamp() - reader.readVarLong(),
                        reader.readVarLong(),
                        reader.readBytes());
            });

    public int estimateByteCount() {
        return FeedRecord.OVERHEAD_BYTES + fragment.length;
    }
}
