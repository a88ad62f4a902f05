package io.stratagraph.bench.traffic;

import io.stratagraph.bench.data.ZipfDistribution;

/** How traversals and searches choose their first key. Writes always follow Zipf. */
public enum StartKeys {
    ZIPF,
    UNIFORM;

    /** Returns the rank within {@code keys} at {@code quantile}, a value in [0, 1). */
    int selectRank(ZipfDistribution keys, double quantile) {
        return this == ZIPF ? keys.getRank(quantile) : (int) (quantile * keys.getSize());
    }

    int selectVertex(ZipfDistribution keys, double quantile) {
        return keys.getVertex(selectRank(keys, quantile));
    }
}
