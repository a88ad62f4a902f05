package io.stratagraph.protocol.feed;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.schema.Schema;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The time and the schema of the timestamps since the change feed was turned on, or of a range of them. A commit's time is that of its
 * timestamp, so it never decreases along the commit order, and lies between the start of the request and its response.
 *
 * @param anchors by ascending timestamp
 * @param schemas by ascending timestamp
 */
public record CommitHistory(List<TimeAnchor> anchors, List<SchemaEntry> schemas) {
    public static final CommitHistory EMPTY = new CommitHistory(List.of(), List.of());

    /**
     * Gives the times of the timestamps from {@code timestamp} up to the next anchor.
     *
     * @param leadMicros how far timestamps were ahead of the metadata leader's clock. They advance at three quarters of its rate until
     *     they have lost that lead
     * @param minEpochMicros the time of the previous timestamp, at which time stands still if the clocks were set back
     * @param isClockAdjusted whether the leader that logged the previous anchor has adjusted its clock since
     */
    public record TimeAnchor(
            long timestamp, long epochMicros, long leadMicros, long minEpochMicros, boolean isClockAdjusted) {
        public long computeEpochMicros(long laterTimestamp) {
            return Math.max(minEpochMicros, computeClockMicros(laterTimestamp));
        }

        /** Returns what the clocks showed at {@code laterTimestamp}, which may be below {@code minEpochMicros}. */
        long computeClockMicros(long laterTimestamp) {
            long distanceMicros = (laterTimestamp >> Timestamps.COMMIT_BITS) - (timestamp >> Timestamps.COMMIT_BITS);
            return epochMicros + distanceMicros + Math.min(distanceMicros / 3, leadMicros);
        }

        private long getStartMicros() {
            return Math.max(minEpochMicros, epochMicros);
        }
    }

    /**
     * The schema from {@code timestamp} on. Every transaction that has used it has a higher commit timestamp.
     *
     * @param followsPrevious whether the previous entry holds until {@code timestamp}. If not, the schemas between both are unknown
     */
    public record SchemaEntry(long timestamp, Schema schema, boolean followsPrevious) {}

    /** Returns whether the time of {@code timestamp} is recorded. */
    public boolean hasTime(long timestamp) {
        return !anchors.isEmpty() && anchors.getFirst().timestamp <= timestamp;
    }

    /** Returns the time of {@code timestamp}. Before the first anchor that is {@code defaultMillis}, but no later than that anchor. */
    public long getEpochMillis(long timestamp, long defaultMillis) {
        int nextIndex = countThrough(anchors, TimeAnchor::timestamp, timestamp);
        long limitMillis = nextIndex == anchors.size()
                ? Long.MAX_VALUE
                : Math.floorDiv(anchors.get(nextIndex).getStartMicros(), 1000);
        return Math.min(
                limitMillis,
                nextIndex == 0
                        ? defaultMillis
                        : Math.floorDiv(anchors.get(nextIndex - 1).computeEpochMicros(timestamp), 1000));
    }

    /**
     * Returns the highest timestamp through {@code maxTimestamp} whose time precedes {@code epochMillis}. If that may be an unrecorded one,
     * returns the last of those. Requires an anchor.
     */
    public long findLastTimestampBefore(long epochMillis, long maxTimestamp) {
        long low = Math.min(anchors.getFirst().timestamp - 1, maxTimestamp);
        long high = maxTimestamp;
        while (low < high) {
            long middle = high - (high - low) / 2;
            if (getEpochMillis(middle, Long.MAX_VALUE) < epochMillis) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Returns the part that gives the same times and schemas for the timestamps of that range. */
    public CommitHistory selectRange(long firstTimestamp, long lastTimestamp) {
        int anchorEnd = Math.min(anchors.size(), countThrough(anchors, TimeAnchor::timestamp, lastTimestamp) + 1);
        int schemaEnd = countThrough(schemas, SchemaEntry::timestamp, lastTimestamp);
        return new CommitHistory(
                selectFrom(anchors.subList(0, anchorEnd), TimeAnchor::timestamp, firstTimestamp),
                selectFrom(schemas.subList(0, schemaEnd), SchemaEntry::timestamp, firstTimestamp));
    }

    private static <T> List<T> selectFrom(List<T> entries, ToLongFunction<T> timestampOf, long timestamp) {
        return List.copyOf(
                entries.subList(Math.max(0, countThrough(entries, timestampOf, timestamp) - 1), entries.size()));
    }

    /** Returns how many of the sorted {@code entries} are at or below {@code timestamp}. */
    private static <T> int countThrough(List<T> entries, ToLongFunction<T> timestampOf, long timestamp) {
        int low = 0;
        int high = entries.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (timestampOf.applyAsLong(entries.get(middle)) <= timestamp) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
