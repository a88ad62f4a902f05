package io.stratagraph.query.fallback.structure;

/** The size of successive read-ahead batches. It grows, so that a traversal that stops early has wasted little. */
final class BatchSize {
    private static final int INITIAL_SIZE = 512;
    static final int MAX_SIZE = 8_192;
    private static final int GROWTH_FACTOR = 4;

    private int size = INITIAL_SIZE;

    int get() {
        return size;
    }

    void recordBatch(int actualSize) {
        if (actualSize * 2 >= size) {
            size = Math.min(MAX_SIZE, size * GROWTH_FACTOR);
        }
    }
}
