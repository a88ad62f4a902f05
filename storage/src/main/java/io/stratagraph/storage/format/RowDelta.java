package io.stratagraph.storage.format;

import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.runtime.cache.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The properties that one commit writes to one vertex: {@link VertexRow} fields with one version and distinct names. A field
 * without values removes its key. Deltas exist only in the {@code UndoLog}, never on disk.
 */
public final class RowDelta {
    /** The offsets of one field in the delta. */
    private static final class Update {
        final int offset;
        final int nameEnd;
        final int end;
        final boolean hasValues;
        boolean isInRow;

        /** The offsets of the field that this replaces in the row. */
        int storedOffset;

        int storedEnd;

        Update(VertexRow field) {
            offset = field.getFieldOffset();
            nameEnd = field.getNameEnd();
            end = field.getFieldEnd();
            hasValues = field.newValuesReader().readVarInt() > 0;
        }

        void writeTo(ByteWriter row, byte[] delta) {
            if (hasValues) {
                row.writeRaw(delta, offset, end - offset);
            }
        }

        int getWrittenLength() {
            return hasValues ? end - offset : 0;
        }

        /** Compares the name with the one from {@code fromIndex} to {@code toIndex}. Most names are one byte. */
        int compareName(byte[] delta, byte[] other, int fromIndex, int toIndex) {
            int comparison = Byte.compare(delta[offset], other[fromIndex]);
            return comparison != 0 ? comparison : Arrays.compare(delta, offset, nameEnd, other, fromIndex, toIndex);
        }
    }

    private RowDelta() {}

    /**
     * Returns {@code row} with each field of {@code delta} replaced, unless the stored field is newer. New keys are
     * appended in the order of {@code delta}.
     */
    public static byte[] apply(byte[] row, byte[] delta) {
        VertexRow fields = VertexRow.openFields(delta);
        return replaceFields(row, delta, decodeUpdates(fields), fields.getVersion());
    }

    /** Returns a {@linkplain RowStub#isMarked marked} value with the fields of {@code row} that {@code delta} names; an absent one has no values. */
    public static byte[] extractOldFields(byte[] row, byte[] delta) {
        Update[] updates = decodeUpdates(VertexRow.openFields(delta));
        ByteWriter writer = RowStub.startMarkedValue();
        for (Update update : locateUpdates(row, delta, updates, null)) {
            writer.writeRaw(row, update.storedOffset, update.storedEnd - update.storedOffset);
        }
        for (Update update : updates) {
            if (!update.isInRow) {
                VertexRow.writeField(writer, Arrays.copyOfRange(delta, update.offset, update.nameEnd), null, List.of());
            }
        }
        return writer.toByteArray();
    }

    /** Undoes consecutive changes that led to {@code row}, given their {@link #extractOldFields}, oldest first. */
    public static byte[] restoreRow(byte[] row, List<byte[]> oldFields) {
        ByteWriter earliestFields = new ByteWriter();
        Set<ByteBuffer> names = new HashSet<>();
        for (byte[] value : oldFields) {
            byte[] bytes = RowStub.skipMarker(Slice.of(value)).toByteArray();
            for (VertexRow field = VertexRow.openFields(bytes); field.nextField(); ) {
                int offset = field.getFieldOffset();
                if (names.add(ByteBuffer.wrap(bytes, offset, field.getNameEnd() - offset))) {
                    earliestFields.writeRaw(bytes, offset, field.getFieldEnd() - offset);
                }
            }
        }
        byte[] delta = earliestFields.toByteArray();
        return replaceFields(row, delta, decodeUpdates(VertexRow.openFields(delta)), null);
    }

    /** Copies {@code row} once. */
    private static byte[] replaceFields(byte[] row, byte[] delta, Update[] updates, @Nullable Version version) {
        List<Update> replacements = locateUpdates(row, delta, updates, version);
        for (Update update : updates) {
            if (!update.isInRow) {
                update.storedOffset = row.length;
                update.storedEnd = row.length;
                replacements.add(update);
            }
        }
        int length = row.length;
        for (Update update : replacements) {
            length += update.getWrittenLength() - (update.storedEnd - update.storedOffset);
        }
        ByteWriter writer = new ByteWriter(length);
        int copiedEnd = 0;
        for (Update update : replacements) {
            writer.writeRaw(row, copiedEnd, update.storedOffset - copiedEnd);
            update.writeTo(writer, delta);
            copiedEnd = update.storedEnd;
        }
        writer.writeRaw(row, copiedEnd, row.length - copiedEnd);
        return writer.getBuffer();
    }

    /** Returns the updates that replace a field of {@code row}, in its order. A null {@code version} replaces any field. */
    private static List<Update> locateUpdates(byte[] row, byte[] delta, Update[] updates, @Nullable Version version) {
        Update[] sortedUpdates = updates.length == 1 ? updates : sortByName(updates, delta);
        List<Update> replacements = new ArrayList<>(updates.length);
        VertexRow stored = VertexRow.open(Slice.of(row));
        for (int remainingCount = updates.length; remainingCount > 0 && stored.nextField(); ) {
            Update update = findUpdate(sortedUpdates, delta, row, stored);
            if (update != null) {
                update.isInRow = true;
                update.storedOffset = stored.getFieldOffset();
                update.storedEnd = stored.getFieldEnd();
                remainingCount--;
                if (version == null || stored.getVersion().compareTo(version) <= 0) {
                    replacements.add(update);
                }
            }
        }
        return replacements;
    }

    public static boolean writesKey(byte[] delta, NameDictionary names, Predicate<String> isKey) {
        for (VertexRow fields = VertexRow.openFields(delta); fields.nextField(); ) {
            if (isKey.test(fields.readName(names))) {
                return true;
            }
        }
        return false;
    }

    public static boolean removesKey(byte[] delta) {
        for (VertexRow fields = VertexRow.openFields(delta); fields.nextField(); ) {
            if (fields.newValuesReader().readVarInt() == 0) {
                return true;
            }
        }
        return false;
    }

    /** Leaves {@code fields} at the last field. */
    private static Update[] decodeUpdates(VertexRow fields) {
        Update[] updates = new Update[1];
        int count = 0;
        while (fields.nextField()) {
            if (count == updates.length) {
                updates = Arrays.copyOf(updates, 2 * count);
            }
            updates[count++] = new Update(fields);
        }
        return count == updates.length ? updates : Arrays.copyOf(updates, count);
    }

    private static Update[] sortByName(Update[] updates, byte[] delta) {
        Update[] sorted = updates.clone();
        Arrays.sort(sorted, (left, right) -> left.compareName(delta, delta, right.offset, right.nameEnd));
        return sorted;
    }

    /** Searches for the name of the current field of {@code stored}, which is a cursor over {@code row}. */
    private static @Nullable Update findUpdate(Update[] sortedUpdates, byte[] delta, byte[] row, VertexRow stored) {
        for (int low = 0, high = sortedUpdates.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int comparison =
                    sortedUpdates[middle].compareName(delta, row, stored.getFieldOffset(), stored.getNameEnd());
            if (comparison == 0) {
                return sortedUpdates[middle];
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }
}
