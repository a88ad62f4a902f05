package io.stratagraph.model.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Slots;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The key of a claim: something that at most one owner holds in the whole cluster. It lives in its own slot. */
public final class ClaimKey {
    public static final Codec<ClaimKey> CODEC =
            Codec.of((writer, key) -> writer.writeBytes(key.bytes), reader -> new ClaimKey(reader.readBytes()));

    private static final int UNIQUE_VALUE = 0;
    private static final int EDGE_ID = 1;
    private static final int IDEMPOTENCY_KEY = 2;
    private static final int MATCH = 3;
    private static final int DUPLICATE_COUNT = 4;
    private static final int DUPLICATE_ENTRY = 5;
    private static final int REBUILD_CURSOR = 6;
    private static final int SESSION = 7;
    private static final int RESTORE_MARKER = 16;

    private final byte[] bytes;
    private final long hash;

    public ClaimKey(byte[] bytes) {
        this.bytes = bytes;
        this.hash = Slots.hash(bytes, 0, bytes.length);
    }

    /** The claim's value is {@link ClaimOwners#VERTICES}. Equal values must have equal {@code encodedValue}. */
    public static ClaimKey forUniqueValue(int indexId, byte[] encodedValue) {
        return createKey(UNIQUE_VALUE, writer -> {
            writer.writeVarInt(indexId);
            writer.writeRaw(encodedValue);
        });
    }

    /** The claim's value is the encoded {@link EdgeKey}. */
    public static ClaimKey forEdgeId(ElementId suppliedId) {
        return createKey(EDGE_ID, suppliedId::writeTo);
    }

    /** The claim's value identifies the backup whose restore is unfinished. */
    public static ClaimKey forRestoreMarker() {
        return createKey(RESTORE_MARKER, _ -> {});
    }

    /** The claim's value is the result of the request that used the key first. */
    public static ClaimKey forIdempotencyKey(String key) {
        return createKey(IDEMPOTENCY_KEY, writer -> writer.writeString(key));
    }

    /**
     * The claim never has a value. Upserts whose match has {@code matchHash} read and remove it, so that they conflict
     * with each other. A hash collision costs a retry.
     */
    public static ClaimKey forMatch(long matchHash) {
        return createKey(MATCH, writer -> writer.writeLong(matchHash));
    }

    /** The claim's value is the number of {@link #forDuplicateEntry entries} of a unique index. */
    public static ClaimKey forDuplicateCount(int indexId) {
        return createKey(DUPLICATE_COUNT, writer -> writer.writeVarInt(indexId));
    }

    /** The claim's value is the key of a unique value that has had several owners. */
    public static ClaimKey forDuplicateEntry(int indexId, int position) {
        return createKey(DUPLICATE_ENTRY, writer -> {
            writer.writeVarInt(indexId);
            writer.writeVarInt(position);
        });
    }

    /** The claim's value is the posting through which the rebuild of a unique index has claimed its values. */
    public static ClaimKey forRebuildCursor(int indexId) {
        return createKey(REBUILD_CURSOR, writer -> writer.writeVarInt(indexId));
    }

    /** The claim's value identifies the unfinished transaction of a user's session. */
    public static ClaimKey forSession(String userName, String sessionId) {
        return createKey(SESSION, writer -> {
            writer.writeString(userName);
            writer.writeString(sessionId);
        });
    }

    private static ClaimKey createKey(int kind, Consumer<ByteWriter> suffixWriter) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(kind);
        suffixWriter.accept(writer);
        return new ClaimKey(writer.toByteArray());
    }

    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the id of the unique index that this claim belongs to, or -1 for another kind of claim. */
    public int getIndexId() {
        ByteReader reader = new ByteReader(bytes);
        return switch (reader.readByte()) {
            case UNIQUE_VALUE, DUPLICATE_COUNT, DUPLICATE_ENTRY, REBUILD_CURSOR -> reader.readVarInt();
            default -> -1;
        };
    }

    public boolean isUniqueValue() {
        return bytes[0] == UNIQUE_VALUE;
    }

    public boolean isEdgeId() {
        return bytes[0] == EDGE_ID;
    }

    public long getHash() {
        return hash;
    }

    public int getSlot() {
        return Slots.getSlot(hash);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClaimKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return (int) hash;
    }

    /** Shows only the hash, because the key holds a property value. */
    @Override
    public String toString() {
        return "ClaimKey[hash=" + Long.toHexString(hash) + "]";
    }
}
