package io.stratagraph.bench.traffic;

import java.util.function.IntConsumer;

/**
 * The traffic of one run, for all generator processes together. Operations are evenly spaced, a fixed share of them are
 * writes, and generator {@code operationIndex % generatorCount} sends each. Writes are numbered consecutively across
 * all runs on a graph, so the schedules alone determine every write that was ever sent.
 *
 * @param startMicros the intended send time of operation 0, in microseconds since the Unix epoch
 * @param rate operations per second
 * @param hotKeyPercent the share of the keys that are the most frequent one of their kind, besides its share of the others
 * @param writePercent the share of writes, or 0 for the standard 15 of every 59 operations
 */
public record Schedule(
        long seed,
        int firstWrite,
        long startMicros,
        int rate,
        long operationCount,
        int generatorCount,
        int hotKeyPercent,
        int writePercent) {
    /** The clock difference between generator machines that the checks allow for. */
    private static final long MAX_CLOCK_SKEW_MICROS = 1_000_000;

    private static final long WRITES_PER_CYCLE = 15;
    private static final long OPERATIONS_PER_CYCLE = 59;
    private static final long MICROS_PER_SECOND = 1_000_000;

    public Schedule(long seed, int firstWrite, long startMicros, int rate, long operationCount, int generatorCount) {
        this(seed, firstWrite, startMicros, rate, operationCount, generatorCount, 0, 0);
    }

    public Schedule withStartMicros(long micros) {
        return new Schedule(
                seed, firstWrite, micros, rate, operationCount, generatorCount, hotKeyPercent, writePercent);
    }

    public Schedule withOperationCount(long count) {
        return new Schedule(seed, firstWrite, startMicros, rate, count, generatorCount, hotKeyPercent, writePercent);
    }

    public static double getWriteShare(int writePercent) {
        return (double) getWritesPerCycle(writePercent) / getOperationsPerCycle(writePercent);
    }

    private static long getWritesPerCycle(int writePercent) {
        return writePercent == 0 ? WRITES_PER_CYCLE : writePercent;
    }

    private static long getOperationsPerCycle(int writePercent) {
        return writePercent == 0 ? OPERATIONS_PER_CYCLE : 100;
    }

    /** Returns the quantile of a key for {@code randomValue}, which is uniform in [0, 1). */
    double toKeyQuantile(double randomValue) {
        double hotShare = hotKeyPercent / 100.0;
        return randomValue < hotShare ? 0 : (randomValue - hotShare) / (1 - hotShare);
    }

    public long getClockSkewMicros() {
        return generatorCount > 1 ? MAX_CLOCK_SKEW_MICROS : 0;
    }

    public long getSendMicros(long operationIndex) {
        return startMicros + operationIndex * MICROS_PER_SECOND / rate;
    }

    /** Returns the number of the first write at or after {@code operationIndex}. */
    public int getNextWrite(long operationIndex) {
        return Math.toIntExact(
                firstWrite + operationIndex * getWritesPerCycle(writePercent) / getOperationsPerCycle(writePercent));
    }

    /** Returns the number of the first write of the next run. */
    public int getEndWrite() {
        return getNextWrite(operationCount);
    }

    public boolean isWrite(long operationIndex) {
        return getNextWrite(operationIndex + 1) > getNextWrite(operationIndex);
    }

    public long getWriteMicros(int write) {
        return getSendMicros(getOperationIndex(write));
    }

    /** Returns the number of the first write whose intended send time is after {@code micros}. */
    public int getFirstWriteAfter(long micros) {
        return getNextWrite(countDueOperations(micros));
    }

    /** Returns the number of operations whose intended send time is at or before {@code micros}. */
    public long countDueOperations(long micros) {
        long elapsedMicros = Math.clamp(micros + 1 - startMicros, 0, getSendMicros(operationCount) - startMicros + 1);
        return Math.min(operationCount, Math.ceilDiv(elapsedMicros * rate, MICROS_PER_SECOND));
    }

    /** Passes the writes that generator {@code generatorIndex} sends to {@code action}, in order. */
    public void forEachWrite(int generatorIndex, IntConsumer action) {
        for (long index = generatorIndex; index < operationCount; index += generatorCount) {
            if (isWrite(index)) {
                action.accept(getNextWrite(index));
            }
        }
    }

    private long getOperationIndex(int write) {
        return Math.ceilDiv(
                        (write - firstWrite + 1L) * getOperationsPerCycle(writePercent),
                        getWritesPerCycle(writePercent))
                - 1;
    }
}
