package io.stratagraph.transaction.search;

import java.util.HashMap;
import java.util.Map;

/**
 * Predicts whether the first shard of an unordered scan will fill its page, in which case the other shards need not be
 * asked. It keeps a saturating counter per index and shape of scan. A wrong prediction costs one round trip, or one
 * unneeded page per shard.
 */
final class FanOutPredictor {
    private static final int MAX_SCORE = 7;
    private static final int THRESHOLD = 4;
    private static final int SHAPE_COUNT = IndexScan.Shape.values().length;

    private final Map<Integer, Integer> scores = new HashMap<>();

    boolean expectsFullPage(IndexScan scan) {
        return scores.getOrDefault(getKey(scan), 0) >= THRESHOLD;
    }

    void recordFirstPage(IndexScan scan, boolean full) {
        int key = getKey(scan);
        scores.put(key, Math.clamp(scores.getOrDefault(key, 0) + (full ? 1L : -1L), 0, MAX_SCORE));
    }

    private static int getKey(IndexScan scan) {
        return scan.index().id() * SHAPE_COUNT + scan.shape().ordinal();
    }
}
