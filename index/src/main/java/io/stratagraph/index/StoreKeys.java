package io.stratagraph.index;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.protocol.index.KeyRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of an index node's state store.
 *
 * <pre>
 * 0                                     the format version
 * 1, shard id (4)                       the shard's {@link Checkpoint}
 * 2, shard id (4), index id (4), posting   empty; present while the posting is live
 * 3, shard id (4)                       the shard's {@link LogMarks}
 * </pre>
 */
final class StoreKeys {
    static final byte FORMAT_VERSION = 2;

    private static final int CHECKPOINT = 1;
    private static final int POSTING = 2;
    private static final int MARKS = 3;

    private StoreKeys() {}

    static byte[] getFormatKey() {
        return new byte[] {0};
    }

    static KeyRange getCheckpointRange() {
        return KeyRange.ofPrefix(new byte[] {CHECKPOINT});
    }

    static byte[] getCheckpointKey(int shardId) {
        return startKey(CHECKPOINT, shardId).toByteArray();
    }

    static byte[] getMarksKey(int shardId) {
        return startKey(MARKS, shardId).toByteArray();
    }

    static int getShardId(byte[] checkpointKey) {
        return ByteBuffer.wrap(checkpointKey).getInt(1);
    }

    static KeyRange getShardRange(int shardId) {
        return KeyRange.ofPrefix(startKey(POSTING, shardId).toByteArray());
    }

    static byte[] getIndexPrefix(int shardId, int indexId) {
        ByteWriter writer = startKey(POSTING, shardId);
        writer.writeInt(indexId);
        return writer.toByteArray();
    }

    static byte[] getPostingKey(byte[] indexPrefix, byte[] posting) {
        byte[] key = Arrays.copyOf(indexPrefix, indexPrefix.length + posting.length);
        System.arraycopy(posting, 0, key, indexPrefix.length, posting.length);
        return key;
    }

    static byte[] getPosting(byte[] indexPrefix, byte[] postingKey) {
        return Arrays.copyOfRange(postingKey, indexPrefix.length, postingKey.length);
    }

    private static ByteWriter startKey(int kind, int shardId) {
        ByteWriter writer = new ByteWriter();
        writer.writeByte(kind);
        writer.writeInt(shardId);
        return writer;
    }
}
