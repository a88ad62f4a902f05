package io.stratagraph.bench.run;

import io.stratagraph.bench.check.WriteOutcomes;
import io.stratagraph.bench.data.Dataset;
import io.stratagraph.bench.report.Measurements;
import io.stratagraph.bench.run.BenchmarkRecords.Kind;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import io.stratagraph.model.CommandException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The runs on one graph, and the protocol by which generator processes share a run.
 *
 * <ol>
 *   <li>Every generator reads the earlier runs, builds its checker and writes {@code READY}.
 *   <li>Generator 0 waits for all of them, chooses the start time and writes {@code SCHEDULE}. From then on the run is
 *       part of the history, even if a generator dies.
 *   <li>Every generator writes its {@code MEASUREMENTS} and the {@code OUTCOMES} of its writes, and waits for those of
 *       the others. The writes of a generator without outcomes stay unknown.
 * </ol>
 */
final class RunHistory {
    private static final Codec<Schedule> SCHEDULE_CODEC = Codecs.forType(Schedule.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration GENERATOR_TIMEOUT = Duration.ofMinutes(3);
    private static final long START_DELAY_MICROS = 300_000;

    private record Share(int runNumber, int generatorIndex) {}

    private final BenchmarkRecords records;
    private final Dataset dataset;
    private final int generatorIndex;
    private final List<Schedule> schedules = new ArrayList<>();
    private final Map<Share, byte[]> exportedOutcomes = new HashMap<>();

    RunHistory(BenchmarkRecords records, Dataset dataset, int generatorIndex) {
        this.records = records;
        this.dataset = dataset;
        this.generatorIndex = generatorIndex;
        for (byte[] bytes; (bytes = records.read(Kind.SCHEDULE, schedules.size(), 0)) != null; ) {
            // A schedule of release 0.3.0 ends before writePercent, which is then 0.
            Schedule schedule =
                    SCHEDULE_CODEC.decode(new ByteReader(Arrays.copyOf(bytes, bytes.length + Integer.BYTES)));
            for (int index = 0; index < schedule.generatorCount(); index++) {
                byte[] outcomes = records.read(Kind.OUTCOMES, schedules.size(), index);
                if (outcomes != null) {
                    exportedOutcomes.put(new Share(schedules.size(), index), outcomes);
                }
            }
            schedules.add(schedule);
        }
    }

    int getRunCount() {
        return schedules.size();
    }

    int getNextWrite() {
        return schedules.isEmpty() ? 0 : schedules.getLast().getEndWrite();
    }

    /** Returns the writes of all earlier runs, followed by those of {@code plan}. */
    WriteLog replayWrites(Schedule plan) {
        List<Schedule> allSchedules = new ArrayList<>(schedules);
        allSchedules.add(plan);
        return new WriteLog(dataset, allSchedules);
    }

    /** Returns the outcomes that the finished runs have published. Writes that a killed run never reached are rejected. */
    WriteOutcomes collectOutcomes(WriteLog writes) {
        WriteOutcomes outcomes = new WriteOutcomes(writes);
        for (int runNumber = 0; runNumber < schedules.size(); runNumber++) {
            Schedule schedule = schedules.get(runNumber);
            long interruptedMicros = runNumber + 1 < schedules.size()
                    ? schedules.get(runNumber + 1).startMicros()
                    : EpochClock.getMicros();
            IntStream.range(
                            schedule.getFirstWriteAfter(interruptedMicros + schedule.getClockSkewMicros()),
                            schedule.getEndWrite())
                    .forEach(outcomes::markRejected);
        }
        exportedOutcomes.forEach((share, bytes) ->
                outcomes.importOutcomes(schedules.get(share.runNumber()), share.generatorIndex(), bytes));
        return outcomes;
    }

    /** Agrees on a start time for {@code plan} with the other generators, and returns the schedule. */
    Schedule startRun(Schedule plan) throws InterruptedException {
        int runNumber = schedules.size();
        Schedule schedule;
        if (generatorIndex == 0) {
            for (int index = 1; index < plan.generatorCount(); index++) {
                waitForRecord(Kind.READY, runNumber, index);
            }
            schedule =
                    plan.withStartMicros(EpochClock.getMicros() + START_DELAY_MICROS + 2 * plan.getClockSkewMicros());
            records.write(Kind.SCHEDULE, runNumber, 0, SCHEDULE_CODEC.toBytes(schedule));
        } else {
            records.write(Kind.READY, runNumber, generatorIndex, new byte[0]);
            schedule = SCHEDULE_CODEC.fromBytes(waitForRecord(Kind.SCHEDULE, runNumber, 0));
            if (!schedule.equals(plan.withStartMicros(schedule.startMicros()))) {
                throw new CommandException(
                        "Generator 0 runs %s, but this generator planned %s; give every generator the same options"
                                .formatted(schedule, plan));
            }
        }
        schedules.add(schedule);
        return schedule;
    }

    /** Removes the operations from {@code operationCount} on, which no generator has sent, from the last run. */
    void truncateRun(long operationCount) {
        Schedule schedule = schedules.removeLast().withOperationCount(operationCount);
        records.write(Kind.SCHEDULE, schedules.size(), 0, SCHEDULE_CODEC.toBytes(schedule));
        schedules.add(schedule);
    }

    /** Returns the writes of all runs that have started. */
    WriteLog replayWrites() {
        return new WriteLog(dataset, schedules);
    }

    /** Publishes this generator's share of the last run, and adds the other generators' shares to {@code measurements}. */
    void finishRun(WriteOutcomes outcomes, Measurements measurements) throws InterruptedException {
        int runNumber = schedules.size() - 1;
        Schedule schedule = schedules.getLast();
        byte[] ownOutcomes = outcomes.exportOutcomes(schedule, generatorIndex);
        records.write(Kind.OUTCOMES, runNumber, generatorIndex, ownOutcomes);
        exportedOutcomes.put(new Share(runNumber, generatorIndex), ownOutcomes);
        if (schedule.generatorCount() > 1) {
            records.write(Kind.MEASUREMENTS, runNumber, generatorIndex, measurements.toBytes());
        }
        for (int index = 0; index < schedule.generatorCount(); index++) {
            if (index != generatorIndex) {
                exportedOutcomes.put(new Share(runNumber, index), waitForRecord(Kind.OUTCOMES, runNumber, index));
                measurements.add(Measurements.fromBytes(waitForRecord(Kind.MEASUREMENTS, runNumber, index)));
            }
        }
    }

    private byte[] waitForRecord(Kind kind, int runNumber, int writerIndex) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + GENERATOR_TIMEOUT.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            byte[] bytes = records.read(kind, runNumber, writerIndex);
            if (bytes != null) {
                return bytes;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new CommandException("Generator %d did not write its %s record of runNumber=%d within timeoutSeconds=%d"
                .formatted(writerIndex, kind, runNumber, GENERATOR_TIMEOUT.toSeconds()));
    }
}
