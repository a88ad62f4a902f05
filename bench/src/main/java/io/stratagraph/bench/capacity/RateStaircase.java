package io.stratagraph.bench.capacity;

/**
 * Follows the rate at which half of the trials pass: it raises the rate after a pass and lowers it after a miss. Unlike
 * a bisection, it recovers from a trial that missed by chance, and it follows a capacity that drifts.
 *
 * <p>The step halves at each change of direction, and doubles from the fourth move in one direction on.
 */
final class RateStaircase {
    /** Steps are the logarithms of the factors by which the rate changes. */
    private static final double MAX_STEP = Math.log(1.4);

    private static final double MIN_STEP = MAX_STEP / 8;
    private static final int MOVES_BEFORE_DOUBLING = 3;

    /** A trial has a fixed number of operations, so the lowest rate bounds its duration. */
    private static final int MAX_REDUCTION = 8;

    private final double minRate;
    private double rate;
    private double step = MAX_STEP;
    private boolean isRising = true;
    private int moveCount;

    RateStaircase(int startRate) {
        this.rate = startRate;
        this.minRate = Math.max(1, (double) startRate / MAX_REDUCTION);
    }

    int getRate() {
        return (int) Math.round(rate);
    }

    /** Returns whether trials have missed down to an eighth of the start rate. */
    boolean isExhausted() {
        return rate < minRate;
    }

    void recordTrial(boolean hasPassed) {
        if (hasPassed != isRising) {
            step = Math.max(MIN_STEP, step / 2);
            isRising = hasPassed;
            moveCount = 0;
        } else if (moveCount >= MOVES_BEFORE_DOUBLING) {
            step = Math.min(MAX_STEP, step * 2);
        }
        moveCount++;
        rate *= Math.exp(isRising ? step : -step);
    }
}
