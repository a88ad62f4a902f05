package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.protocol.stream.InterestSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The form of an entry without unmerged changes, in an {@link EntryLog}. Only its credits and its dead flag ever change.
 *
 * <pre>
 * entry = target, with the flags | credit | id length | value length | timestamp | vertex id | value | padding
 * </pre>
 */
final class PackedEntry {
    private static final int TARGET_MASK = 3;
    private static final int DEAD = 4;
    private static final int CREDIT_OFFSET = 1;
    private static final int ID_LENGTH_OFFSET = 2;
    private static final int VALUE_LENGTH_OFFSET = 4;
    private static final int TIMESTAMP_OFFSET = 6;
    private static final int ID_OFFSET = 14;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private PackedEntry() {}

    static int computeSize(int idLength, int valueLength) {
        return (ID_OFFSET + idLength + valueLength + EntryLog.ALIGNMENT - 1) & -EntryLog.ALIGNMENT;
    }

    static void write(byte[] segment, int entry, OpenEntry source, long timestamp, byte[] value) {
        byte[] id = source.encodedId;
        segment[entry] = (byte) source.target;
        setCredit(segment, entry, source.credit);
        Fields.setShort(segment, entry + ID_LENGTH_OFFSET, id.length);
        Fields.setShort(segment, entry + VALUE_LENGTH_OFFSET, value.length);
        LONG.set(segment, entry + TIMESTAMP_OFFSET, timestamp);
        System.arraycopy(id, 0, segment, entry + ID_OFFSET, id.length);
        System.arraycopy(value, 0, segment, entry + ID_OFFSET + id.length, value.length);
    }

    /** Returns 0 after the last entry of a segment. */
    static int getTarget(byte[] segment, int entry) {
        return segment[entry] & TARGET_MASK;
    }

    static int getSize(byte[] segment, int entry) {
        return computeSize(getIdLength(segment, entry), getValueLength(segment, entry));
    }

    static int computeTag(byte[] segment, int entry) {
        ByteReader id = new ByteReader(segment, getIdOffset(entry), getIdLength(segment, entry));
        return InterestSet.computeTag(getTarget(segment, entry), ElementId.readHash(id));
    }

    static boolean isDead(byte[] segment, int entry) {
        return (segment[entry] & DEAD) != 0;
    }

    static void markDead(byte[] segment, int entry) {
        segment[entry] |= DEAD;
    }

    static int getCredit(byte[] segment, int entry) {
        return segment[entry + CREDIT_OFFSET];
    }

    static void setCredit(byte[] segment, int entry, int credit) {
        segment[entry + CREDIT_OFFSET] = (byte) credit;
    }

    static void recordHit(byte[] segment, int entry) {
        Credits.addHit(segment, entry + CREDIT_OFFSET);
    }

    static long getTimestamp(byte[] segment, int entry) {
        return (long) LONG.get(segment, entry + TIMESTAMP_OFFSET);
    }

    static int getIdOffset(int entry) {
        return entry + ID_OFFSET;
    }

    static int getIdLength(byte[] segment, int entry) {
        return Fields.readShort(segment, entry + ID_LENGTH_OFFSET);
    }

    static int getValueOffset(byte[] segment, int entry) {
        return entry + ID_OFFSET + getIdLength(segment, entry);
    }

    static int getValueLength(byte[] segment, int entry) {
        return Fields.readShort(segment, entry + VALUE_LENGTH_OFFSET);
    }
}
