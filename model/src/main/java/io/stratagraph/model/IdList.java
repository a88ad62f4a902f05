package io.stratagraph.model;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * {@link ElementId}s in primitive arrays. Only {@link #get} and {@link #toValue} create an object for an id. Not thread-safe.
 *
 * <p>Invariant: no byte of {@code text} below {@code textSize} ever changes, so lists can share that array.
 */
public final class IdList extends AbstractList<ElementId> implements RandomAccess {
    /** A list copies its strings out of a larger array, which it would otherwise keep reachable. */
    private static final int MAX_SHARED_TEXT_BYTES = 16 << 10;

    private static final int TYPICAL_STRING_BYTES = 16;
    private static final byte[] NO_TEXT = {};

    /** The integer, or the hash of the string. */
    private long[] bits;

    /** 0 for an integer, else {@code offset << 32 | (length + 1)} of the UTF-8 bytes in {@code text}. Null without any string. */
    private long @Nullable [] spans;

    private byte[] text = NO_TEXT;
    private int textSize;

    /** Whether this list may append to {@code text}. */
    private boolean ownsText;

    private int size;

    public IdList(int capacity) {
        bits = new long[capacity];
    }

    /** Returns {@code ids} itself if it is an {@link IdList}, and otherwise a copy. */
    public static IdList convertIds(List<ElementId> ids) {
        if (ids instanceof IdList list) {
            return list;
        }
        IdList list = new IdList(ids.size());
        for (int index = 0; index < list.bits.length; index++) {
            list.add(ids.get(index));
        }
        return list;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public ElementId get(int index) {
        long span = getSpan(Objects.checkIndex(index, size));
        return new ElementId(
                bits[index],
                span == 0 ? null : Arrays.copyOfRange(text, getOffset(span), getOffset(span) + getLength(span)));
    }

    public boolean isString(int index) {
        return getSpan(index) != 0;
    }

    /** Returns the integer at {@code index}, which must not be a string. */
    public long getLong(int index) {
        return bits[index];
    }

    /** See {@link ElementId#getHash}. */
    public long getHash(int index) {
        return isString(index) ? bits[index] : Slots.hash(bits[index]);
    }

    public int getSlot(int index) {
        return Slots.getSlot(getHash(index));
    }

    /** See {@link ElementId#toValue}. */
    public Object toValue(int index) {
        long span = getSpan(index);
        return span == 0
                ? (Object) bits[index]
                : new String(text, getOffset(span), getLength(span), StandardCharsets.UTF_8);
    }

    /** Writes the encoding of the id at {@code index}. */
    public void writeTo(int index, ByteWriter writer) {
        long span = getSpan(index);
        if (span == 0) {
            ElementId.writeInteger(writer, bits[index]);
        } else {
            ElementId.writeString(writer, text, getOffset(span), getLength(span));
        }
    }

    /** Returns whether the id at {@code index} equals the one of {@code other} at {@code otherIndex}. */
    public boolean equalsId(int index, IdList other, int otherIndex) {
        if (bits[index] != other.bits[otherIndex]) {
            return false;
        }
        long otherSpan = other.getSpan(otherIndex);
        return otherSpan == 0
                ? !isString(index)
                : equalsString(index, other.text, getOffset(otherSpan), getLength(otherSpan));
    }

    public boolean equalsId(int index, ElementId id) {
        return bits[index] == id.bits
                && (id.utf8 == null ? !isString(index) : equalsString(index, id.utf8, 0, id.utf8.length));
    }

    /** Returns whether the id at {@code index} is the one whose encoding starts at {@code offset} of {@code bytes}. */
    public boolean equalsEncoded(int index, byte[] bytes, int offset) {
        int tag = bytes[offset] & 0xFF;
        if (tag != ElementId.STRING_TAG) {
            return !isString(index) && bits[index] == ElementId.readInteger(bytes, offset + 1, tag);
        }
        if (bytes[offset + 1] >= 0) {
            return equalsString(index, bytes, offset + 2, bytes[offset + 1]);
        }
        ByteReader reader = new ByteReader(bytes, offset + 1, bytes.length - offset - 1);
        int length = reader.readVarInt();
        return equalsString(index, bytes, reader.skip(length), length);
    }

    @Override
    public boolean add(ElementId id) {
        if (id.utf8 == null) {
            addInteger(id.bits);
        } else if (textSize == 0 && bits.length == 1) {
            shareText(id.utf8, id.utf8.length);
            addSpan(id.bits, 0, id.utf8.length);
        } else {
            addString(id.utf8, 0, id.utf8.length, id.bits);
        }
        return true;
    }

    public void addInteger(long value) {
        ensureCapacity(1);
        bits[size++] = value;
    }

    /** Adds the string with the {@code length} bytes of UTF-8 at {@code offset}. */
    public void addString(byte[] bytes, int offset, int length) {
        addString(bytes, offset, length, Slots.hash(bytes, offset, length));
    }

    /** Like the other overload, for a caller that has the string's {@link ElementId#getHash}. */
    public void addString(byte[] bytes, int offset, int length, long hash) {
        if (!ownsText || length > text.length - textSize) {
            int expectedBytes = Math.min(bits.length - size, 256) * TYPICAL_STRING_BYTES;
            text = Arrays.copyOf(text, Math.addExact(textSize + length, Math.max(textSize, expectedBytes)));
            ownsText = true;
        }
        System.arraycopy(bytes, offset, text, textSize, length);
        addSpan(hash, textSize, length);
        textSize += length;
    }

    /** Adds the next {@code count} encoded ids of {@code reader}. */
    public void addEncoded(ByteReader reader, int count) {
        ensureCapacity(Math.min(count, reader.getRemaining()));
        for (int index = 0; index < count; index++) {
            int tag = reader.readByte();
            if (tag == ElementId.STRING_TAG) {
                int length = reader.readVarInt();
                addString(reader.getBuffer(), reader.skip(length), length);
            } else {
                bits[size] = ElementId.readInteger(reader, tag);
                size++;
            }
        }
    }

    /** Adds the id whose encoding starts at {@code offset} of {@code bytes}. */
    public void addEncoded(byte[] bytes, int offset) {
        // A reader would be allocated for each id, since the compiler does not inline all of its calls.
        int tag = bytes[offset] & 0xFF;
        if (tag != ElementId.STRING_TAG) {
            addInteger(ElementId.readInteger(bytes, offset + 1, tag));
        } else if (bytes[offset + 1] >= 0) {
            addString(bytes, offset + 2, bytes[offset + 1]);
        } else {
            addEncoded(new ByteReader(bytes, offset, bytes.length - offset), 1);
        }
    }

    /** Adds the id at {@code index} of {@code source}. */
    public void addId(IdList source, int index) {
        long span = source.getSpan(index);
        if (span == 0) {
            addInteger(source.bits[index]);
        } else if (tryShareText(source)) {
            addSpan(source.bits[index], getOffset(span), getLength(span));
        } else {
            addString(source.text, getOffset(span), getLength(span), source.bits[index]);
        }
    }

    /** Adds the ids of {@code source} in [{@code start}, {@code end}). */
    public void addIds(IdList source, int start, int end) {
        Objects.checkFromToIndex(start, end, source.size);
        ensureCapacity(end - start);
        if (source.spans != null && !tryShareText(source)) {
            for (int index = start; index < end; index++) {
                addId(source, index);
            }
            return;
        }
        System.arraycopy(source.bits, start, bits, size, end - start);
        if (source.spans != null) {
            System.arraycopy(source.spans, start, getSpans(), size, end - start);
        }
        size += end - start;
    }

    /** Returns the ids in [{@code start}, {@code end}), which must not be removed from this list. The result must not be changed. */
    public IdList selectRange(int start, int end) {
        IdList range = new IdList(start == 0 ? 0 : end - start);
        if (start > 0) {
            range.addIds(this, start, end);
            return range;
        }
        range.bits = bits;
        range.spans = spans;
        range.size = Objects.checkIndex(end, size + 1);
        range.shareText(text, textSize);
        return range;
    }

    /** Removes the ids from index {@code newSize} on. */
    public void truncate(int newSize) {
        Objects.checkIndex(newSize, size + 1);
        if (spans != null) {
            Arrays.fill(spans, newSize, size, 0);
        }
        size = newSize;
    }

    /** Returns the heap size of the arrays. */
    public long estimateBytes() {
        return (spans == null ? Long.BYTES : 2L * Long.BYTES) * bits.length + text.length;
    }

    /** Returns the integer, or the hash of the string. */
    long getBits(int index) {
        return bits[index];
    }

    private boolean equalsString(int index, byte[] bytes, int offset, int length) {
        long span = getSpan(index);
        return span != 0
                && Arrays.equals(
                        text, getOffset(span), getOffset(span) + getLength(span), bytes, offset, offset + length);
    }

    /** Returns whether the spans of {@code source} are now valid in this list. */
    @SuppressWarnings("ReferenceEquality") // Only the same array has the same offsets.
    private boolean tryShareText(IdList source) {
        if (text == source.text) {
            textSize = Math.max(textSize, source.textSize);
            return true;
        }
        boolean isShared = textSize == 0 && source.text.length <= MAX_SHARED_TEXT_BYTES;
        if (isShared) {
            shareText(source.text, source.textSize);
        }
        return isShared;
    }

    private void shareText(byte[] sharedText, int sharedSize) {
        text = sharedText;
        textSize = sharedSize;
        ownsText = false;
    }

    private void addSpan(long hash, int offset, int length) {
        ensureCapacity(1);
        getSpans()[size] = (long) offset << Integer.SIZE | (length + 1);
        bits[size++] = hash;
    }

    private long[] getSpans() {
        if (spans == null) {
            spans = new long[bits.length];
        }
        return spans;
    }

    private long getSpan(int index) {
        return spans == null ? 0 : spans[index];
    }

    private static int getOffset(long span) {
        return (int) (span >>> Integer.SIZE);
    }

    private static int getLength(long span) {
        return (int) span - 1;
    }

    private void ensureCapacity(int addedCount) {
        if (addedCount > bits.length - size) {
            growArrays(addedCount);
        }
    }

    private void growArrays(int addedCount) {
        bits = Arrays.copyOf(bits, Math.max(Math.addExact(size, addedCount), 2 * size));
        spans = spans == null ? null : Arrays.copyOf(spans, bits.length);
    }
}
