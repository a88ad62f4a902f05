package io.stratagraph.storage.partition.state;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.transaction.AbortReason;
import io.stratagraph.protocol.transaction.TransactionKey;
import io.stratagraph.protocol.transaction.TransactionStatus;
import io.stratagraph.runtime.KeyValueReader;
import io.stratagraph.runtime.WriteBatch;
import io.stratagraph.storage.partition.state.PartitionKeys.Section;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of resolved transactions. All outcomes between two write-backs form a segment, which is one key in the
 * state store and is collected as a whole.
 *
 * <p>Invariant: an outcome is kept until the low watermark has passed its attempt and, for a commit, until every other
 * participant has resolved it. No state transition depends on an outcome below the watermark, so replicas may collect
 * at different times.
 *
 * <p>In memory, outcomes are grouped by their attempt timestamp. Nearly all look-ups concern the newest attempts, and so stay in
 * one small table in the processor's cache. Collection drops whole tables.
 */
public final class OutcomeTable {
    /** Knows how far other partitions have resolved their transactions. */
    @FunctionalInterface
    public interface ResolutionOracle {
        /** Returns true only if {@code partition} has durably resolved every attempt up to {@code attemptTimestamp}. */
        boolean hasResolved(int partition, long attemptTimestamp);
    }

    private static final List<AbortReason> ABORT_REASONS = List.of(AbortReason.values());
    private static final long ABSENT = 0;

    /** The attempts of one {@link Period} span about 65 ms. */
    private static final int PERIOD_BITS = Timestamps.COMMIT_BITS + 16;
    /** The period of the stored outcomes, whose attempt timestamps are unknown. */
    private static final long LOADED_PERIOD = -1;

    private static final class Period {
        final long number;
        /** By transaction id, a commit timestamp, which is positive, or the complement of the ordinal of an {@link AbortReason}. */
        final Long2LongOpenHashMap outcomes;
        /** The uncollected segments with an outcome here. Positive while the period is in {@link #periods}. */
        int segmentCount;

        @Nullable
        Segment lastSegment;

        Period(long number, int expectedCount) {
            this.number = number;
            this.outcomes = new Long2LongOpenHashMap(expectedCount);
        }
    }

    private static final class Segment {
        final long number;
        final List<Period> periods = new ArrayList<>();

        /** The highest attempt timestamp among the commits that each other partition took part in. */
        final Int2LongMap awaitedAttempts = new Int2LongOpenHashMap();

        long highestAttemptTimestamp;

        Segment(long number) {
            this.number = number;
        }
    }

    private final PartitionKeys keys;

    private final Long2ObjectMap<Period> periods = new Long2ObjectOpenHashMap<>();
    private @Nullable Period loadedPeriod;
    private int outcomeCount;

    private final List<Segment> writtenSegments = new ArrayList<>();
    private final LongArrayList collectedSegmentNumbers = new LongArrayList();
    private Segment openSegment;

    /** The transaction id and the outcome of each member of {@link #openSegment}. */
    private final LongArrayList openOutcomes = new LongArrayList();

    OutcomeTable(PartitionKeys keys, KeyValueReader store) {
        this.keys = keys;
        keys.forEachValue(store, Section.OUTCOMES, value -> writtenSegments.add(loadSegment(new ByteReader(value))));
        loadedPeriod = periods.get(LOADED_PERIOD);
        openSegment = new Segment(writtenSegments.isEmpty() ? 0 : writtenSegments.getLast().number + 1);
    }

    boolean contains(TransactionKey key) {
        return findOutcome(key) != ABSENT;
    }

    private long findOutcome(TransactionKey key) {
        Period period = periods.get(key.attemptTimestamp() >>> PERIOD_BITS);
        long outcome = period == null ? ABSENT : period.outcomes.get(key.id());
        return outcome == ABSENT && loadedPeriod != null ? loadedPeriod.outcomes.get(key.id()) : outcome;
    }

    @Nullable
    TransactionStatus findStatus(TransactionKey key) {
        long outcome = findOutcome(key);
        if (outcome == ABSENT) {
            return null;
        }
        if (outcome > 0) {
            return new TransactionStatus.Committed(outcome, null);
        }
        AbortReason reason = ABORT_REASONS.get((int) ~outcome);
        return new TransactionStatus.Aborted(
                reason,
                "Partition=%d aborted the transaction with reason=%s".formatted(keys.partition(), reason),
                null);
    }

    public int getCount() {
        return outcomeCount;
    }

    void addCommit(TransactionKey key, long commitTimestamp, int[] participants) {
        add(key, commitTimestamp);
        for (int participant : participants) {
            if (participant != keys.partition()
                    && openSegment.awaitedAttempts.get(participant) < key.attemptTimestamp()) {
                openSegment.awaitedAttempts.put(participant, key.attemptTimestamp());
            }
        }
    }

    void addAbort(TransactionKey key, AbortReason reason) {
        add(key, ~reason.ordinal());
    }

    private void add(TransactionKey key, long outcome) {
        putOutcome(openSegment, key.attemptTimestamp() >>> PERIOD_BITS, key.id(), outcome);
        openOutcomes.add(key.id());
        openOutcomes.add(outcome);
        openSegment.highestAttemptTimestamp = Math.max(openSegment.highestAttemptTimestamp, key.attemptTimestamp());
    }

    private void putOutcome(Segment segment, long periodNumber, long transactionId, long outcome) {
        Period period = periods.get(periodNumber);
        if (period == null) {
            Period previous = periods.get(periodNumber - 1);
            period = new Period(periodNumber, previous == null ? 0 : previous.outcomes.size());
            periods.put(periodNumber, period);
        }
        if (!segment.equals(period.lastSegment)) {
            period.lastSegment = segment;
            period.segmentCount++;
            segment.periods.add(period);
        }
        outcomeCount += period.outcomes.put(transactionId, outcome) == ABSENT ? 1 : 0;
    }

    private void releasePeriod(Period period) {
        if (--period.segmentCount == 0) {
            periods.remove(period.number);
            outcomeCount -= period.outcomes.size();
            loadedPeriod = periods.get(LOADED_PERIOD);
        }
    }

    /** Drops the segments that nobody can ask about any more, and returns whether there were any. */
    public boolean collect(long lowWatermark, ResolutionOracle oracle) {
        return writtenSegments.removeIf(segment -> {
            if (segment.highestAttemptTimestamp >= lowWatermark) {
                return false;
            }
            segment.awaitedAttempts
                    .int2LongEntrySet()
                    .removeIf(awaited -> oracle.hasResolved(awaited.getIntKey(), awaited.getLongValue()));
            if (!segment.awaitedAttempts.isEmpty()) {
                return false;
            }
            segment.periods.forEach(this::releasePeriod);
            collectedSegmentNumbers.add(segment.number);
            return true;
        });
    }

    /** Adds the changes since the last call to {@code batch}. */
    void writeChanges(WriteBatch batch) {
        collectedSegmentNumbers.forEach((long number) -> batch.delete(keys.getKey(Section.OUTCOMES, number)));
        collectedSegmentNumbers.clear();
        if (!openOutcomes.isEmpty()) {
            batch.put(keys.getKey(Section.OUTCOMES, openSegment.number), encodeSegment(openSegment, openOutcomes));
            openOutcomes.clear();
            writtenSegments.add(openSegment);
            openSegment = new Segment(openSegment.number + 1);
        }
    }

    private static byte[] encodeSegment(Segment segment, LongArrayList segmentOutcomes) {
        ByteWriter writer = new ByteWriter(Long.BYTES * segmentOutcomes.size() + 64);
        writer.writeVarLong(segment.number);
        writer.writeLong(segment.highestAttemptTimestamp);
        writer.writeVarInt(segment.awaitedAttempts.size());
        for (Int2LongMap.Entry awaited : segment.awaitedAttempts.int2LongEntrySet()) {
            writer.writeVarInt(awaited.getIntKey());
            writer.writeLong(awaited.getLongValue());
        }
        for (int index = 0; index < segmentOutcomes.size(); index++) {

            writer.writeLong(segmentOutcomes.getLong(index));
        }
        return writer.toByteArray();
    }

    private Segment loadSegment(ByteReader reader) {
        Segment segment = new Segment(reader.readVarLong());
        segment.highestAttemptTimestamp = reader.readLong();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            segment.awaitedAttempts.put(reader.readVarInt(), reader.readLong());
        }
        while (reader.hasRemaining()) {
            long transactionId = reader.readLong();
            putOutcome(segment, LOADED_PERIOD, transactionId, reader.readLong());
        }
        return segment;
    }
}
