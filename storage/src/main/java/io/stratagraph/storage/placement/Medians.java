package io.stratagraph.storage.placement;

import java.util.stream.LongStream;

/** The statistic with which placement ignores outliers. */
final class Medians {
    private Medians() {}

    /** Returns the lower median, or 0 without values. */
    static long computeMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
