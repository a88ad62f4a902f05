package io.stratagraph.transaction;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.Collections;
import java.util.List;

/**
 * The value of an idempotency key's claim.
 *
 * @param fingerprints those of {@link IdempotencyKey}; empty in format 1, which is the encoded result alone
 */
record StoredWrite(List<String> fingerprints, byte[] result) {
    static final Codec<StoredWrite> CODEC = Codecs.forType(StoredWrite.class)
            .withEarlierFormats(
                    "stored result",
                    List.of(reader -> new StoredWrite(List.of(), reader.readRaw(reader.getRemaining()))));

    boolean matches(List<String> otherFingerprints) {
        return !Collections.disjoint(fingerprints, otherFingerprints);
    }
}
