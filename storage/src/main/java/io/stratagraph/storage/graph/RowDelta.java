package io.stratagraph.storage.graph;

import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The properties that one commit writes to one vertex: {@link VertexRow} fields with one version and distinct names. A field
 * without values removes its key. Deltas exist only in the {@link ChangeLog}, never on disk.
 */
final class RowDelta {
    /** The offsets of one field in the delta. */
    private static final class Update {
        final int offset;
        final int nameEnd;
        final int end;
        final boolean hasValues;
        boolean isInRow;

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
    static byte[] apply(byte[] row, byte[] delta) {
        VertexRow fields = VertexRow.openFields(delta);
        Update[] updates = decodeUpdates(fields);
        Version version = fields.getVersion();
        Update[] sortedUpdates = updates.length == 1 ? updates : sortByName(updates, delta);
        ByteWriter writer = new ByteWriter(row.length + delta.length);
        VertexRow stored = VertexRow.open(Slice.of(row));
        int copiedEnd = 0;
        for (int remainingCount = updates.length; remainingCount > 0 && stored.nextField(); ) {
            Update update = findUpdate(sortedUpdates, delta, row, stored);
            if (update != null) {
                update.isInRow = true;
                remainingCount--;
                if (stored.getVersion().compareTo(version) <= 0) {
                    writer.writeRaw(row, copiedEnd, stored.getFieldOffset() - copiedEnd);
                    update.writeTo(writer, delta);
                    copiedEnd = stored.getFieldEnd();
                }
            }
        }
        writer.writeRaw(row, copiedEnd, row.length - copiedEnd);
        for (Update update : updates) {
            if (!update.isInRow) {
                update.writeTo(writer, delta);
            }
        }
        return writer.toByteArray();
    }

    static boolean writesKey(byte[] delta, NameDictionary names, Predicate<String> isKey) {
        for (VertexRow fields = VertexRow.openFields(delta); fields.nextField(); ) {
            if (isKey.test(fields.readName(names))) {
                return true;
            }
        }
        return false;
    }

    static boolean removesKey(byte[] delta) {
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
