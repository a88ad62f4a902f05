package io.stratagraph.protocol.feed;

import io.stratagraph.protocol.feed.CommitHistory.TimeAnchor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backward step of the majority of the storage clocks, and the times that therefore name no single point of the commit order. Those are
 * the times that the clocks showed twice, and those between this step and the forward step that it corrects or that corrects it.
 *
 * @param timestamp the first one after the step
 * @param startMillis the first ambiguous time. It is 0 if the clocks may have been ahead since the start of the history
 * @param endMillis the last ambiguous time
 */
public record ClockSetback(long timestamp, long stepMillis, long startMillis, long endMillis) {
    /** Below the 128 ms from which NTP steps a clock, and above the error of the majority clock. */
    private static final long MIN_STEP_MICROS = 100_000;

    /** A smaller step without a forward step is taken for the correction of a drift. */
    private static final long MAX_DRIFT_MICROS = 5_000_000;

    /** Each new metadata leader skips up to 3 s of timestamps, which looks like a backward step. */
    private static final long MAX_FAILOVER_STEP_MICROS = 60_000_000;

    /** Returns whether {@code history} has a step in either direction. A failover or an outage can look like one. */
    public static boolean hasClockStep(CommitHistory history) {
        List<TimeAnchor> anchors = history.anchors();
        for (int index = 1; index < anchors.size(); index++) {
            if (Math.abs(computeStepMicros(anchors, index)) >= MIN_STEP_MICROS * 9 / 10) {
                return true;
            }
        }
        return false;
    }

    /** Returns the setbacks of {@code history}, which must begin at the first retained anchor. */
    public static List<ClockSetback> listSetbacks(CommitHistory history) {
        List<TimeAnchor> anchors = history.anchors();
        List<ClockSetback> setbacks = new ArrayList<>();
        for (int index = 1; index < anchors.size(); index++) {
            TimeAnchor anchor = anchors.get(index);
            long stepMicros = -computeStepMicros(anchors, index);
            if (stepMicros >= MIN_STEP_MICROS
                    && (anchor.isClockAdjusted()
                            || anchor.minEpochMicros() - anchor.epochMicros() >= MIN_STEP_MICROS
                            || stepMicros > MAX_FAILOVER_STEP_MICROS)) {
                setbacks.add(createSetback(anchors, index));
            }
        }
        return setbacks;
    }

    private static ClockSetback createSetback(List<TimeAnchor> anchors, int index) {
        TimeAnchor anchor = anchors.get(index);
        long stepMicros = -computeStepMicros(anchors, index);
        long startMicros = anchor.epochMicros();
        long endMicros = Math.max(anchor.minEpochMicros(), startMicros);
        int earlierIndex = findForwardStep(anchors, index, -1, stepMicros);
        int laterIndex = findForwardStep(anchors, index, 1, stepMicros);
        if (earlierIndex >= 0) {
            startMicros = Math.min(
                    startMicros, anchors.get(earlierIndex).epochMicros() - computeStepMicros(anchors, earlierIndex));
        } else if (laterIndex >= 0) {
            endMicros = Math.max(endMicros, anchors.get(laterIndex).epochMicros());
        } else if (stepMicros > MAX_DRIFT_MICROS) {
            startMicros = 0;
        }
        return new ClockSetback(anchor.timestamp(), stepMicros / 1000, startMicros / 1000, endMicros / 1000);
    }

    /** Returns the nearest index in {@code direction} whose step is within a tenth of {@code stepMicros}, or -1. */
    private static int findForwardStep(List<TimeAnchor> anchors, int startIndex, int direction, long stepMicros) {
        for (int index = startIndex + direction; index > 0 && index < anchors.size(); index += direction) {
            long otherStepMicros = computeStepMicros(anchors, index);
            if (Math.abs(otherStepMicros - stepMicros) <= stepMicros / 10) {
                return index;
            }
            if (Math.abs(otherStepMicros + stepMicros) <= stepMicros / 10 && stepMicros > MAX_DRIFT_MICROS) {
                // The forward steps beyond another setback of this size may belong to that one.
                return -1;
            }
        }
        return -1;
    }

    private static long computeStepMicros(List<TimeAnchor> anchors, int index) {
        TimeAnchor anchor = anchors.get(index);
        return anchor.epochMicros() - anchors.get(index - 1).computeClockMicros(anchor.timestamp());
    }

    /** Returns one entry per setback. Of two, the later start and the later end are those that a forward step has given. */
    public static List<ClockSetback> mergeSetbacks(List<ClockSetback> first, List<ClockSetback> second) {
        Map<Long, ClockSetback> byTimestamp = new TreeMap<>();
        Stream.concat(first.stream(), second.stream())
                .forEach(setback -> byTimestamp.merge(
                        setback.timestamp,
                        setback,
                        (known, other) -> new ClockSetback(
                                known.timestamp,
                                known.stepMillis,
                                Math.max(known.startMillis, other.startMillis),
                                Math.max(known.endMillis, other.endMillis))));
        return List.copyOf(byTimestamp.values());
    }

    /** Returns the first of {@code setbacks} that makes {@code epochMillis} ambiguous, or null. */
    public static @Nullable ClockSetback findSetback(List<ClockSetback> setbacks, long epochMillis) {
        return setbacks.stream()
                .filter(setback -> setback.startMillis <= epochMillis && epochMillis <= setback.endMillis)
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the highest timestamp through {@code maxTimestamp} that precedes {@code epochMillis}, if the clocks were ahead before this
     * step and are right after it.
     */
    long findLastTimestampBefore(CommitHistory history, long epochMillis, long maxTimestamp) {
        List<TimeAnchor> correctedAnchors = history.anchors().stream()
                .map(anchor -> new TimeAnchor(
                        anchor.timestamp(),
                        anchor.epochMicros() - (isAhead(anchor) ? stepMillis * 1000 : 0),
                        anchor.leadMicros(),
                        Long.MIN_VALUE,
                        false))
                .toList();
        return new CommitHistory(correctedAnchors, List.of()).findLastTimestampBefore(epochMillis, maxTimestamp);
    }

    private boolean isAhead(TimeAnchor anchor) {
        return anchor.timestamp() < timestamp && anchor.epochMicros() / 1000 > startMillis;
    }

    /** Returns the sentence that refuses {@code epochMillis}, without a remedy. */
    public String describeAmbiguity(long epochMillis) {
        return "time=%s is ambiguous: the clocks of the storage nodes were set back by %d ms, so the commit times %sthrough %s may be wrong."
                .formatted(
                        Instant.ofEpochMilli(epochMillis),
                        stepMillis,
                        startMillis == 0 ? "" : "from " + Instant.ofEpochMilli(startMillis) + " ",
                        Instant.ofEpochMilli(endMillis));
    }
}
