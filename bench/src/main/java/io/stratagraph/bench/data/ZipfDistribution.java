package io.stratagraph.bench.data;

import java.util.Arrays;

/**
 * Zipf 0.9 over a range of vertex numbers. Rank 0 is the most frequent, and a permutation scatters the ranks over the
 * range.
 *
 * <p>The weights of the first ranks are summed exactly; the rest use the midpoint integral, whose relative error is
 * below 1e-7. {@link StrictMath} makes every machine compute the same graph.
 */
public final class ZipfDistribution {
    private static final double EXPONENT = 0.9;
    private static final double INTEGRAL_EXPONENT = 1 - EXPONENT;
    private static final int MAX_HEAD_SIZE = 1024;

    private final int firstVertex;
    private final int size;
    private final int headSize;
    /** Element {@code rank} is the sum of the weights of all lower ranks. */
    private final double[] headWeights;

    private final double tailOrigin;
    private final double totalWeight;
    private final Permutation permutation;

    ZipfDistribution(int firstVertex, int size, SeededHash hash) {
        this.firstVertex = firstVertex;
        this.size = size;
        this.headSize = Math.min(size, MAX_HEAD_SIZE);
        this.headWeights = new double[headSize + 1];
        for (int rank = 0; rank < headSize; rank++) {
            headWeights[rank + 1] = headWeights[rank] + StrictMath.pow(rank + 1, -EXPONENT);
        }
        this.tailOrigin = StrictMath.pow(headSize + 0.5, INTEGRAL_EXPONENT);
        this.totalWeight = getWeightBelow(size);
        this.permutation = new Permutation(size, hash);
    }

    /** Returns the probability of a rank below {@code rank}. */
    double getProbabilityBelow(int rank) {
        return getWeightBelow(rank) / totalWeight;
    }

    /** Returns the rank at {@code quantile}, a value in [0, 1). */
    public int getRank(double quantile) {
        double weight = quantile * totalWeight;
        if (weight < headWeights[headSize]) {
            int position = Arrays.binarySearch(headWeights, weight);
            return position >= 0 ? position : -position - 2;
        }
        double root = (weight - headWeights[headSize]) * INTEGRAL_EXPONENT + tailOrigin;
        // The inverse of the integral is the tenth power.
        double fifthPower = (root * root) * (root * root) * root;
        return (int) Math.min(size - 1, fifthPower * fifthPower - 0.5);
    }

    public int getSize() {
        return size;
    }

    public int getVertex(int rank) {
        return firstVertex + (int) permutation.apply(rank);
    }

    /** Returns the vertex at {@code quantile}, a value in [0, 1). */
    public int sampleVertex(double quantile) {
        return getVertex(getRank(quantile));
    }

    private double getWeightBelow(int rank) {
        if (rank <= headSize) {
            return headWeights[rank];
        }
        return headWeights[headSize] + (StrictMath.pow(rank + 0.5, INTEGRAL_EXPONENT) - tailOrigin) / INTEGRAL_EXPONENT;
    }
}
