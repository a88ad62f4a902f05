package io.stratagraph.protocol.feed;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;

/**
 * What a front server returns for {@code GET /changes}, and for the operator command {@link #OPERATION}.
 *
 * @param cursor where the next request continues
 * @param current follows every transaction that was acknowledged before the request
 * @param lines one JSON object per transaction, each with a line feed, in ASCII
 */
public record ChangesResponse(FeedCursor cursor, FeedCursor current, byte[] lines) {
    /** Takes the query string of {@code GET /changes}. */
    public static final String OPERATION = "changes/read";

    public static final Codec<ChangesResponse> BODY_CODEC =
            Codecs.forType(ChangesResponse.class).withFormatVersion("page of changes", 1);
}
