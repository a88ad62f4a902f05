package io.stratagraph.bench.traffic;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.GeneratedLinks;
import io.stratagraph.bench.data.GeneratedPayments;
import io.stratagraph.bench.data.Mix;
import io.stratagraph.bench.data.SeededHash;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.data.ZipfDistribution;
import java.time.Duration;

/** Computes the request at each index of the last schedule of a write log. Thread-safe. */
public final class RequestSampler {
    private static final int TRAVERSALS_PER_SEARCH = 10;
    private static final long TOTAL_WINDOW_MILLIS = Duration.ofHours(1).toMillis();
    private static final long FLAG_WINDOW_MILLIS = 5_000;
    /** The expected number of devices in a searched range, so that most searches reach their limit of 50. */
    private static final long DEVICES_PER_RANGE = 64;

    /** A window leaves out up to this share of the generated links, and a range of amounts up to this share of the payments. */
    private static final double MAX_EXCLUDED_SHARE = 0.5;

    private static final double LOWEST_RISK_THRESHOLD = 0.9;

    private final WriteLog writes;
    private final Dataset dataset;
    private final StartKeys startKeys;
    private final SeededHash hash;
    private final SeededHash boundHash;
    private final ZipfDistribution accountKeys;
    private final ZipfDistribution deviceKeys;

    public RequestSampler(WriteLog writes) {
        this(writes, StartKeys.ZIPF);
    }

    public RequestSampler(WriteLog writes, StartKeys startKeys) {
        this.startKeys = startKeys;
        Schedule schedule = writes.getLastSchedule();
        this.writes = writes;
        this.dataset = writes.getDataset();
        this.hash = new SeededHash(schedule.seed()).derive("reads after write " + schedule.firstWrite());
        this.boundHash = hash.derive("bounds");
        this.accountKeys = dataset.createKeyDistribution(VertexKind.ACCOUNT);
        this.deviceKeys = dataset.createKeyDistribution(VertexKind.DEVICE);
    }

    public Request getRequest(long operationIndex) {
        Schedule schedule = writes.getLastSchedule();
        if (schedule.isWrite(operationIndex)) {
            int write = schedule.getNextWrite(operationIndex);
            return new Request(writes.getOperation(write), write);
        }
        return getRead(operationIndex, schedule.getSendMicros(operationIndex) / 1000);
    }

    /** Returns a traversal or a search whose time windows end at {@code nowMillis}. */
    public Request getRead(long operationIndex, long nowMillis) {
        Request read = getStandardRead(operationIndex, nowMillis);
        return dataset.getSpec().mix() == Mix.WINDOWED ? addBounds(read, operationIndex) : read;
    }

    /** Every request has bounds of its own, so that no server can reuse a filtered result. */
    private Request addBounds(Request read, long operationIndex) {
        double excludedShare = MAX_EXCLUDED_SHARE * boundHash.getDouble(2 * operationIndex);
        long sinceMillis = GeneratedLinks.getTimeAtFraction(excludedShare);
        return switch (read.operation()) {
            case ONE_HOP, FOUR_HOP -> new Request(read.operation(), read.key(), sinceMillis, Long.MAX_VALUE);
            case TWO_HOP_COUNT -> {
                double minRiskScore = LOWEST_RISK_THRESHOLD
                        + (1 - LOWEST_RISK_THRESHOLD) * boundHash.getDouble(2 * operationIndex + 1);
                yield new Request(read.operation(), read.key(), sinceMillis, Long.MAX_VALUE, 0, minRiskScore);
            }
            case NEWEST_PAYMENTS ->
                new Request(
                        read.operation(), read.key(), 0, 0, (long) (excludedShare * GeneratedPayments.MAX_AMOUNT), 0);
            default -> read;
        };
    }

    private Request getStandardRead(long operationIndex, long nowMillis) {
        long draw = operationIndex * 3;
        Category category = hash.getInt(draw, TRAVERSALS_PER_SEARCH + 1) == 0 ? Category.SEARCH : Category.TRAVERSAL;
        Operation operation = Operation.select(category, hash.getInt(draw + 1, 100));
        double quantile = writes.getLastSchedule().toKeyQuantile(hash.getDouble(draw + 2));
        return switch (operation) {
            case HOURLY_TOTAL ->
                new Request(
                        operation,
                        startKeys.selectVertex(accountKeys, quantile),
                        nowMillis - TOTAL_WINDOW_MILLIS,
                        Long.MAX_VALUE);
            case NEWEST_PAYMENTS ->
                new Request(
                        operation, startKeys.selectRank(dataset.getPayments().getSellers(), quantile));
            case IP_RANGE -> {
                int device = startKeys.selectVertex(deviceKeys, quantile);
                long lowerBound = dataset.getInitialIpNumber(device);
                long width = Dataset.IP_NUMBER_COUNT * DEVICES_PER_RANGE / dataset.getCount(VertexKind.DEVICE);
                yield new Request(operation, device, lowerBound, lowerBound + width);
            }
            case RECENT_FLAGS -> new Request(operation, 0, nowMillis - FLAG_WINDOW_MILLIS, Long.MAX_VALUE);
            default -> new Request(operation, startKeys.selectVertex(accountKeys, quantile));
        };
    }

    /** Returns the search for the {@code flagged_at} value that {@code write} stored. */
    public Request getSearchAfterFlag(int write) {
        long timeMillis = writes.getTimeMillis(write);
        return new Request(Operation.SEARCH_AFTER_FLAG, writes.getTarget(write), timeMillis, timeMillis + 1);
    }
}
