package io.stratagraph.protocol.feed;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.Version;
import java.util.HexFormat;

/**
 * A position in the change feed: after every transaction through {@code version}. It names no partition and no node.
 *
 * @param epoch the recovery epoch in which every partition had resolved {@code version}
 */
public record FeedCursor(long epoch, Version version) {
    private static final int FIELD_LENGTH = 16;

    /** Throws {@code INVALID_REQUEST} unless {@code text} has the form of {@link #toString}. */
    public static FeedCursor parse(String text) {
        if (text.length() != 3 * FIELD_LENGTH
                || !text.chars().allMatch(HexFormat::isHexDigit)
                || parseField(text, 0) < 0) {
            throw StratagraphException.invalidRequest("cursor='%.60s' is malformed; a cursor has %d hexadecimal digits"
                    .formatted(text, 3 * FIELD_LENGTH));
        }
        return new FeedCursor(
                parseField(text, 2), new Version(parseField(text, 0), parseField(text, 1) ^ Long.MIN_VALUE));
    }

    private static long parseField(String text, int index) {
        return HexFormat.fromHexDigitsToLong(text, index * FIELD_LENGTH, (index + 1) * FIELD_LENGTH);
    }

    /** Returns the form that users see. It sorts by version, whatever the epochs are. */
    @Override
    public String toString() {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(version.commitTimestamp())
                + hex.toHexDigits(version.transactionId() ^ Long.MIN_VALUE)
                + hex.toHexDigits(epoch);
    }
}
