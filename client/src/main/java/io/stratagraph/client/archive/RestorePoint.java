package io.stratagraph.client.archive;

import io.stratagraph.client.archive.ChangeArchive.Position;
import io.stratagraph.model.StratagraphException;
import io.stratagraph.protocol.feed.FeedCursor;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Where a restore stops in the commit order. */
public sealed interface RestorePoint {
    /** Throws {@link IllegalArgumentException} unless {@code text} is a time with an offset or a cursor. */
    static RestorePoint parse(String text) {
        try {
            return text.matches("\\p{XDigit}+")
                    ? new AtCursor(FeedCursor.parse(text))
                    : new AtTime(OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException | StratagraphException e) {
            throw new IllegalArgumentException(
                    "'%.60s' is neither an ISO 8601 time with an offset, such as 2027-01-10T02:10:00Z, nor a cursor of the change feed"
                            .formatted(text),
                    e);
        }
    }

    /** Returns a negative number, zero or a positive number if this point is before, at or after {@code position}. */
    int compareToPosition(Position position);

    /** Stops before the first transaction with a later commit time. */
    record AtTime(long epochMillis) implements RestorePoint {
        @Override
        public int compareToPosition(Position position) {
            return Long.compare(epochMillis, position.epochMillis());
        }

        @Override
        public String toString() {
            return "time=" + Instant.ofEpochMilli(epochMillis);
        }
    }

    /** Stops after the transactions through {@code cursor}. */
    record AtCursor(FeedCursor cursor) implements RestorePoint {
        @Override
        public int compareToPosition(Position position) {
            return cursor.version().compareTo(position.cursor().version());
        }

        @Override
        public String toString() {
            return "cursor=" + cursor;
        }
    }
}
