package io.stratagraph.protocol.stream;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.MalformedDataException;

/**
 * A leader's superset of the rows and lists that one reader caches: a Bloom filter whose bits for one <b>key</b> share a word. A key has
 * the <b>tag</b> of a vertex and target in its high half, and that selects the word. The reader's index is ordered by tag, so it can
 * compute any word again, which also removes keys.
 */
public final class InterestSet {
    /** The key of a change that every reader receives. */
    public static final long KEY_FOR_ALL = -1;

    /** Is the key of nothing. */
    public static final long NO_KEY = 0;

    public static final int MAX_INDEX_BITS = 20;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Until the first update, the set has every key. */
    private long[] words = {-1};

    private int indexBits;

    /** The high bits of a hash are the slot, which varies little within a partition. */
    public static int computeTag(int target, long idHash) {
        return (int) idHash + target * 0x9E3779B9;
    }

    public static long computeRowKey(int tag) {
        return computeListKey(tag, "");
    }

    /** The low bits keep the result from {@link #KEY_FOR_ALL} and {@link #NO_KEY}. */
    public static long computeListKey(int tag, String label) {
        return (long) tag << Integer.SIZE | Integer.toUnsignedLong(label.hashCode() << 2 | 1);
    }

    public static int getTag(long key) {
        return (int) (key >>> Integer.SIZE);
    }

    /** A shift uses the low six bits of its distance. */
    public static long computeBits(long key) {
        long mixed = (key ^ key >>> Integer.SIZE) * HASH_MULTIPLIER;
        return (1L << (mixed >>> 58)) | (1L << (mixed >>> 52)) | (1L << (mixed >>> 46));
    }

    /** Returns the word of {@code tag} in a set of 2 to the power of {@code indexBits} words. */
    public static int computeIndex(int tag, int indexBits) {
        return (int) (Integer.toUnsignedLong(tag) >>> (Integer.SIZE - indexBits));
    }

    /** Appends to {@link StreamMethods.InterestUpdate#words}. */
    public static void writeWord(ByteWriter writer, int index, long word) {
        writer.writeVarInt(index);
        writer.writeLong(word);
    }

    public boolean mayContain(long key) {
        return key == KEY_FOR_ALL || (~words[computeIndex(getTag(key), indexBits)] & computeBits(key)) == 0;
    }

    public void addAllKeys() {
        words = new long[] {-1};
        indexBits = 0;
    }

    public long getByteCount() {
        return (long) words.length * Long.BYTES;
    }

    /** If the reader's size exceeds {@code maxBytes}, the set stays smaller, and only gains keys. */
    public void applyUpdate(StreamMethods.InterestUpdate update, long maxBytes) {
        if (update.indexBits() < 0 || update.indexBits() > MAX_INDEX_BITS) {
            throw new MalformedDataException(
                    "indexBits=%d must be from 0 to %d".formatted(update.indexBits(), MAX_INDEX_BITS));
        }
        int maxIndexBits = Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, maxBytes / Long.BYTES));
        resizeWords(Math.min(update.indexBits(), Math.max(indexBits, maxIndexBits)));
        int foldedBits = update.indexBits() - indexBits;
        for (ByteReader reader = new ByteReader(update.words()); reader.hasRemaining(); ) {
            int index = reader.readVarInt() >>> foldedBits;
            words[index] = reader.readLong() | (foldedBits == 0 ? 0 : words[index]);
        }
    }

    /** Keeps every key. */
    private void resizeWords(int newIndexBits) {
        if (newIndexBits == indexBits) {
            return;
        }
        long[] resized = new long[1 << newIndexBits];
        int maxBits = Math.max(indexBits, newIndexBits);
        for (int index = 0; index < 1 << maxBits; index++) {
            resized[index >>> (maxBits - newIndexBits)] |= words[index >>> (maxBits - indexBits)];
        }
        words = resized;
        indexBits = newIndexBits;
    }
}
