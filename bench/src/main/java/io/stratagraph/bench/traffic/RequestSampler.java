package io.stratagraph.bench.traffic;

import io.stratagraph.bench.data.Dataset;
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

    private final WriteLog writes;
    private final Dataset dataset;
    private final StartKeys startKeys;
    private final SeededHash hash;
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
