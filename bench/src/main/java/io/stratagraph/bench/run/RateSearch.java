package io.stratagraph.bench.run;

import java.util.OptionalInt;

/** Finds the highest passing rate: multiplies the rate until a run fails, then bisects to within 5%. */
public final class RateSearch {
    private static final double GROWTH = 1.5;
    private static final double PRECISION = 0.05;
    /** The search gives up when even this fraction of the first rate fails. */
    private static final int MAX_REDUCTION = 16;

    private final int firstRate;
    private int highestPassingRate;
    private int lowestFailingRate = Integer.MAX_VALUE;

    public RateSearch(int firstRate) {
        this.firstRate = firstRate;
    }

    /** Records the result of a run, and returns the next rate to try, if any. */
    public OptionalInt recordResult(int rate, boolean hasPassed) {
        if (hasPassed) {
            highestPassingRate = rate;
        } else {
            lowestFailingRate = rate;
        }
        if (lowestFailingRate == Integer.MAX_VALUE) {
            return OptionalInt.of((int) Math.ceil(rate * GROWTH));
        }
        boolean isFinished = lowestFailingRate - highestPassingRate <= Math.max(1, highestPassingRate * PRECISION)
                || lowestFailingRate <= firstRate / MAX_REDUCTION;
        return isFinished ? OptionalInt.empty() : OptionalInt.of((highestPassingRate + lowestFailingRate) / 2);
    }
}
