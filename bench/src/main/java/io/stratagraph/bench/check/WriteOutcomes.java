package io.stratagraph.bench.check;

import io.stratagraph.bench.traffic.Operation;
import io.stratagraph.bench.traffic.Schedule;
import io.stratagraph.bench.traffic.WriteLog;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntConsumer;

/**
 * What is known about each write of a {@link WriteLog}: acknowledged (and when), rejected with nothing applied, or
 * unknown. An unknown write may be visible or not, forever. Thread-safe.
 *
 * <p>The exported form has one byte per write of one generator: 0 for unknown, 1 for rejected, and {@code 2 + n} for
 * acknowledged within {@code 2^n} microseconds of the intended send time.
 */
public final class WriteOutcomes {
    private static final int UNKNOWN = 0;
    private static final int REJECTED = 1;
    /** A state of {@code ACKNOWLEDGED + d} means acknowledged at most d microseconds after the intended send time. */
    private static final int ACKNOWLEDGED = 2;
    /** Rounding all short delays up to 65 ms makes the exported form compress well. */
    private static final int MIN_DELAY_EXPONENT = 16;

    private final WriteLog writes;
    private final AtomicIntegerArray states;

    public WriteOutcomes(WriteLog writes) {
        this.writes = writes;
        this.states = new AtomicIntegerArray(writes.getWriteCount());
    }

    public WriteLog getWrites() {
        return writes;
    }

    void markAcknowledged(int write, long nowMicros) {
        states.setRelease(write, Math.toIntExact(ACKNOWLEDGED + nowMicros - writes.getSendMicros(write)));
    }

    public void markRejected(int write) {
        states.setRelease(write, REJECTED);
    }

    boolean isAcknowledged(int write) {
        return states.getAcquire(write) >= ACKNOWLEDGED;
    }

    /** Returns an upper bound of the time at which {@code write} took effect, if it did. */
    long getAcknowledgedMicros(int write) {
        int state = states.getAcquire(write);
        return state >= ACKNOWLEDGED ? writes.getSendMicros(write) + state - ACKNOWLEDGED : Long.MAX_VALUE;
    }

    boolean isRequired(int write, Visibility visibility) {
        return write < visibility.settledWriteCount()
                ? isAcknowledged(write)
                : getAcknowledgedMicros(write) < visibility.sendMicros();
    }

    boolean isRejected(int write) {
        return states.getAcquire(write) == REJECTED;
    }

    /** Passes the writes of {@code operation} that are not known to be rejected to {@code action}, in order. */
    void forEachPossibleWrite(Operation operation, IntConsumer action) {
        for (int write = 0; write < writes.getWriteCount(); write++) {
            if (writes.getOperation(write) == operation && !isRejected(write)) {
                action.accept(write);
            }
        }
    }

    public byte[] exportOutcomes(Schedule schedule, int generatorIndex) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        schedule.forEachWrite(generatorIndex, write -> {
            int state = states.get(write);
            int delayExponent = Integer.SIZE - Integer.numberOfLeadingZeros(state);
            bytes.write(state < ACKNOWLEDGED ? state : ACKNOWLEDGED + Math.max(MIN_DELAY_EXPONENT, delayExponent));
        });
        return bytes.toByteArray();
    }

    public void importOutcomes(Schedule schedule, int generatorIndex, byte[] exported) {
        ByteBuffer bytes = ByteBuffer.wrap(exported);
        schedule.forEachWrite(generatorIndex, write -> {
            int code = bytes.get();
            if (code == UNKNOWN || code == REJECTED) {
                states.setPlain(write, code);
            } else {
                long delayMicros = (1L << (code - ACKNOWLEDGED)) + schedule.getClockSkewMicros();
                states.setPlain(write, Math.toIntExact(ACKNOWLEDGED + delayMicros));
            }
        });
    }
}
