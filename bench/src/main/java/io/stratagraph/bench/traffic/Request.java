package io.stratagraph.bench.traffic;

/**
 * One operation with its parameters.
 *
 * @param key the write number of a write, the seller rank for {@code NEWEST_PAYMENTS}, otherwise a vertex number
 * @param lowerBound the inclusive lower bound of a time window or a range search, otherwise 0
 * @param upperBound the exclusive upper bound, otherwise 0
 * @param minAmount the least amount of the payments that {@code NEWEST_PAYMENTS} returns
 * @param minRiskScore {@code TWO_HOP_COUNT} counts the accounts with at least this risk score or, if it is 0, the flagged ones
 */
public record Request(
        Operation operation, int key, long lowerBound, long upperBound, long minAmount, double minRiskScore) {
    public Request(Operation operation, int key, long lowerBound, long upperBound) {
        this(operation, key, lowerBound, upperBound, 0, 0);
    }

    public Request(Operation operation, int key) {
        this(operation, key, 0, 0);
    }

    public Request withKey(int newKey) {
        return new Request(operation, newKey, lowerBound, upperBound, minAmount, minRiskScore);
    }

    public boolean isWrite() {
        return operation.getCategory() == Category.WRITE;
    }
}
