package io.stratagraph.storage.format;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.runtime.cache.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds and inspects the keys of one partition: {@code prefix | space | hash of owner (4 bytes) | owner | suffix}.
 *
 * <p>The owner is a vertex id or a claim key in a prefix-free encoding. A key without its suffix is a <b>unit key</b>.
 * The hash is the low half of the hash whose top bits are the slot. It gives every unit a fixed-length prefix for Bloom
 * filters, and makes key order agree with the order of the {@code UndoLog} buckets, so that a range scan consults only
 * the buckets that it passes.
 */
public final class KeyLayout {
    /** The length of the space and the hash. */
    public static final int HEADER_LENGTH = 1 + Integer.BYTES;

    private static final int BUCKET_BITS = 12;
    public static final int BUCKET_COUNT = KeySpace.COUNT << BUCKET_BITS;
    public static final int LABEL_SLOT_COUNT = 1 << 12;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] prefix;

    public KeyLayout(byte[] prefix) {
        this.prefix = prefix.clone();
    }

    /** Replaces the contents of {@code writer} with the unit key of {@code vertex}. */
    public void writeUnitKey(ByteWriter writer, KeySpace space, ElementId vertex) {
        startKey(writer, space);
        vertex.writeTo(writer);
        writer.setInt(prefix.length + 1, (int) vertex.getHash());
    }

    public byte[] getUnitKey(KeySpace space, ElementId vertex) {
        ByteWriter writer = new ByteWriter();
        writeUnitKey(writer, space, vertex);
        return writer.toByteArray();
    }

    /** Returns the unit key with a {@link #getHeader} and an encoded {@code owner}. */
    public byte[] getUnitKey(long header, Slice owner) {
        byte[] key = Arrays.copyOf(prefix, getOwnerOffset() + owner.length());
        key[prefix.length] = (byte) (header >>> Integer.SIZE);
        INT.set(key, prefix.length + 1, (int) header);
        System.arraycopy(owner.array(), owner.offset(), key, getOwnerOffset(), owner.length());
        return key;
    }

    public byte[] getClaimKey(ClaimKey claim) {
        ByteWriter writer = new ByteWriter();
        startKey(writer, KeySpace.CLAIM);
        writer.writeBytes(claim.getBytes());
        writer.setInt(prefix.length + 1, claim.hashCode());
        return writer.toByteArray();
    }

    /** Replaces the contents of {@code writer} with a header whose hash is 0. */
    public void startKey(ByteWriter writer, KeySpace space) {
        writer.truncate(0);
        writer.writeRaw(prefix);
        writer.writeByte(space.ordinal());
        writer.writeInt(0);
    }

    void setSpace(byte[] key, KeySpace space) {
        key[prefix.length] = (byte) space.ordinal();
    }

    /** Returns what precedes the hash in each key of {@code space}. */
    public byte[] getSpacePrefix(KeySpace space) {
        return Arrays.copyOf(getFirstKey(space), prefix.length + 1);
    }

    public byte[] getFirstKey(KeySpace space) {
        ByteWriter writer = new ByteWriter();
        startKey(writer, space);
        return writer.toByteArray();
    }

    /** Returns a key above all keys of {@code space} that still maps to its last bucket. */
    public byte[] getEndKey(KeySpace space) {
        ByteWriter writer = new ByteWriter();
        startKey(writer, space);
        writer.setInt(prefix.length + 1, -1);
        writer.writeLong(-1);
        return writer.toByteArray();
    }

    public int getSpaceOrdinal(byte[] key) {
        return getSpaceOrdinal(key, 0);
    }

    public int getSpaceOrdinal(byte[] bytes, int keyOffset) {
        return bytes[keyOffset + prefix.length];
    }

    public boolean isVertexKey(byte[] key) {
        return getSpaceOrdinal(key) == KeySpace.VERTEX.ordinal();
    }

    public boolean isEdgeKey(byte[] key) {
        int space = getSpaceOrdinal(key);
        return space == KeySpace.OUT_EDGE.ordinal() || space == KeySpace.IN_EDGE.ordinal();
    }

    /** Returns the length of the unit key within a key whose owner is a vertex. */
    public int getUnitLength(byte[] key) {
        ByteReader reader = readOwner(key);
        ElementId.skip(reader);
        return reader.getPosition();
    }

    public int getOwnerOffset() {
        return prefix.length + HEADER_LENGTH;
    }

    /** Returns a reader that is positioned at the owner of {@code key}. */
    public ByteReader readOwner(byte[] key) {
        return new ByteReader(key, getOwnerOffset(), key.length - getOwnerOffset());
    }

    /** Returns the space and the hash of {@code key} as one number. */
    public long getHeader(byte[] key) {
        return getHeaderAt(key, 0);
    }

    public long getHeaderAt(byte[] bytes, int keyOffset) {
        return getHeader(getSpaceOrdinal(bytes, keyOffset), (int) INT.get(bytes, keyOffset + prefix.length + 1));
    }

    public static long getHeader(int spaceOrdinal, int hash) {
        return (long) spaceOrdinal << Integer.SIZE | Integer.toUnsignedLong(hash);
    }

    /** Returns the undo log bucket of {@code key}. It never decreases with the key. */
    public int getBucket(byte[] key) {
        return getBucket(getHeader(key));
    }

    public static int getBucket(long header) {
        return (int) (header >>> (Integer.SIZE - BUCKET_BITS));
    }

    /**
     * Hashes a vertex, a direction and the encoded label at {@code labelOffset} of {@code bytes}. The first 127 labels of one
     * unit never collide.
     */
    public static int getLabelSlot(long header, byte[] bytes, int labelOffset) {
        int unitHash = (int) ((header * 0x9E3779B97F4A7C15L) >>> 40);
        int labelHash =
                bytes[labelOffset] > 0 ? bytes[labelOffset] : bytes[labelOffset] + (bytes[labelOffset + 1] << 8);
        return (unitHash + labelHash) & (LABEL_SLOT_COUNT - 1);
    }

    /** Returns the lowest key above {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    public static byte[] concatenate(byte[] head, byte[] tail, int tailOffset, int tailLength) {
        byte[] result = Arrays.copyOf(head, head.length + tailLength);
        System.arraycopy(tail, tailOffset, result, head.length, tailLength);
        return result;
    }

    public static byte[] concatenate(byte[] head, byte[] tail) {
        return concatenate(head, tail, 0, tail.length);
    }

    public static byte[] max(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, right) >= 0 ? left : right;
    }

    public static byte[] min(byte[] left, byte[] right) {
        return Arrays.compareUnsigned(left, right) <= 0 ? left : right;
    }

    public static boolean startsWith(byte[] key, byte[] keyPrefix) {
        return key.length >= keyPrefix.length
                && Arrays.equals(key, 0, keyPrefix.length, keyPrefix, 0, keyPrefix.length);
    }
}
