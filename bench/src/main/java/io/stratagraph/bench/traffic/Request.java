package io.stratagraph.bench.traffic;

/**
 * One operation with its parameters.
 *
 * @param key the write number of a write, the seller rank for {@code NEWEST_PAYMENTS}, otherwise a vertex number
 * @param lowerBound the inclusive lower bound of a time window or a range search, otherwise 0
 * @param upperBound the exclusive upper bound, otherwise 0
 */
public record Request(Operation operation, int key, long lowerBound, long upperBound) {
    public Request(Operation operation, int key) {
        this(operation, key, 0, 0);
    }

    public boolean isWrite() {
        return operation.getCategory() == Category.WRITE;
    }
}
