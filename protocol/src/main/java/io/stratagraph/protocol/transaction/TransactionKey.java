package io.stratagraph.protocol.transaction;

import io.stratagraph.model.codec.Codec;
import java.util.Comparator;

/**
 * Identifies one attempt to commit. Attempts never share an id, so no prepare record counts for another attempt.
 *
 * @param id derived from a timestamp and a sequence number, so that equal ids imply equal attempts and
 *     participants need to compare only ids
 * @param attemptTimestamp a timestamp that was issued before the first prepare was sent, and is at least the start
 *     timestamp. Participants compare it with their low watermark
 */
public record TransactionKey(long id, long attemptTimestamp) {
    public static final Codec<TransactionKey> CODEC = Codec.of(
            (writer, key) -> {
                writer.writeLong(key.id);
                writer.writeLong(key.attemptTimestamp);
            },
            reader -> new TransactionKey(reader.readLong(), reader.readLong()));

    /** The order of wait-die, which is the same on every partition. */
    public static final Comparator<TransactionKey> OLDEST_FIRST =
            Comparator.comparingLong(TransactionKey::attemptTimestamp).thenComparingLong(TransactionKey::id);
}
