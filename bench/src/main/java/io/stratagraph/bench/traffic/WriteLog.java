package io.stratagraph.bench.traffic;

import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.data.GeneratedPayments;
import io.stratagraph.bench.data.SeededHash;
import io.stratagraph.bench.data.VertexKind;
import io.stratagraph.bench.data.ZipfDistribution;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The parameters of every write of a sequence of runs, computed from their schedules: 9 bytes per write.
 *
 * <p>Invariant: {@link #getSendMicros} never decreases with the write number.
 */
public final class WriteLog {
    private static final Operation[] OPERATIONS = Operation.values();
    private static final int NEW_ACCOUNT_PERCENTAGE = 90;
    private static final int FLAGS_PER_SEARCH = 10;

    private final Dataset dataset;
    private final Schedule[] schedules;
    private final SeededHash valueHash;
    private final byte[] operations;
    private final int[] accounts;
    private final int[] targets;

    public WriteLog(Dataset dataset, List<Schedule> schedules) {
        this.dataset = dataset;
        this.schedules = schedules.toArray(Schedule[]::new);
        this.valueHash = new SeededHash(dataset.getSpec().seed()).derive("written values");
        int writeCount = schedules.getLast().getEndWrite();
        this.operations = new byte[writeCount];
        this.accounts = new int[writeCount];
        this.targets = new int[writeCount];
        schedules.forEach(this::generateWrites);
    }

    private void generateWrites(Schedule schedule) {
        SeededHash hash = new SeededHash(schedule.seed()).derive("writes");
        ZipfDistribution accountKeys = dataset.createKeyDistribution(VertexKind.ACCOUNT);
        ZipfDistribution cardKeys = dataset.createKeyDistribution(VertexKind.CARD);
        ZipfDistribution deviceKeys = dataset.createKeyDistribution(VertexKind.DEVICE);
        IntStream.range(schedule.firstWrite(), schedule.getEndWrite())
                .parallel()
                .forEach(write -> {
                    long draw = write * 4L;
                    Operation operation = Operation.select(Category.WRITE, hash.getInt(draw, 100));
                    ZipfDistribution targetKeys = switch (operation) {
                        case ADD_PAYMENT -> dataset.getPayments().getSellers();
                        case LINK_DEVICE -> deviceKeys;
                        default -> cardKeys;
                    };
                    boolean isNewAccount =
                            operation == Operation.MERGE_ACCOUNT && hash.getInt(draw + 1, 100) < NEW_ACCOUNT_PERCENTAGE;
                    operations[write] = (byte) operation.ordinal();
                    accounts[write] = isNewAccount
                            ? Math.addExact(dataset.getVertexCount(), write)
                            : accountKeys.sampleVertex(schedule.toKeyQuantile(hash.getDouble(draw + 2)));
                    targets[write] = targetKeys.sampleVertex(schedule.toKeyQuantile(hash.getDouble(draw + 3)));
                });
    }

    public Dataset getDataset() {
        return dataset;
    }

    public Schedule getLastSchedule() {
        return schedules[schedules.length - 1];
    }

    /** Sets the start time of the last run, which is chosen after the log is built and before it is shared. */
    public void setStartMicros(long startMicros) {
        schedules[schedules.length - 1] = getLastSchedule().withStartMicros(startMicros);
    }

    public int getWriteCount() {
        return operations.length;
    }

    public Operation getOperation(int write) {
        return OPERATIONS[operations[write]];
    }

    /** Returns the account at which the edge of {@code write} starts. */
    public int getAccount(int write) {
        return accounts[write];
    }

    /** Returns the seller, device or card of {@code write}. */
    public int getTarget(int write) {
        return targets[write];
    }

    /** Returns the intended send time. An interrupted run ends where the next one starts. */
    public long getSendMicros(int write) {
        long limitMicros = Long.MAX_VALUE;
        int index = schedules.length - 1;
        while (schedules[index].firstWrite() > write) {
            limitMicros = schedules[index--].startMicros();
        }
        return Math.min(limitMicros, schedules[index].getWriteMicros(write));
    }

    /** Returns the time that {@code write} stores, as {@code created_at} or {@code flagged_at}. */
    public long getTimeMillis(int write) {
        return getSendMicros(write) / 1000;
    }

    public long getAmount(int write) {
        return GeneratedPayments.drawAmount(valueHash, write);
    }

    public long getIpNumber(int write) {
        return valueHash.getLong(write, Dataset.IP_NUMBER_COUNT);
    }

    public String getStatus(int write) {
        return valueHash.getInt(write, 2) == 0 ? "flagged" : "blocked";
    }

    public boolean isFollowedBySearch(int write) {
        return getOperation(write) == Operation.FLAG_CARD && valueHash.getInt(~write, FLAGS_PER_SEARCH) == 0;
    }
}
