package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The properties that one commit writes to one vertex: versioned {@link VertexRow} fields with distinct names. A field
 * without values removes its key. Deltas exist only in the {@link ChangeLog}, never on disk.
 */
final class RowDelta {
    private static final Comparator<Update> BY_NAME = (left, right) -> Slice.compare(left.name, right.name);

    private static final class Update {
        final Slice name;
        /** A cursor that stays at the field. */
        final VertexRow field;

        boolean isInRow;

        Update(VertexRow field) {
            this.name = field.getName();
            this.field = field;
        }

        void writeTo(ByteWriter row) {
            if (field.newValuesReader().readVarInt() > 0) {
                field.copyFieldTo(row);
            }
        }
    }

    private RowDelta() {}

    /**
     * Returns {@code row} with each field of {@code delta} replaced, unless the stored field is newer. New keys are
     * appended in the order of {@code delta}.
     */
    static byte[] apply(byte[] row, byte[] delta) {
        List<Update> updates = decodeUpdates(delta);
        Update[] sortedUpdates = updates.toArray(new Update[0]);
        Arrays.sort(sortedUpdates, BY_NAME);
        ByteWriter writer = new ByteWriter(row.length + delta.length);
        VertexRow stored = VertexRow.open(Slice.of(row));
        int copiedEnd = 0;
        for (int remainingCount = updates.size(); remainingCount > 0 && stored.nextField(); ) {
            int index = findUpdate(sortedUpdates, stored.getName());
            if (index >= 0) {
                Update update = sortedUpdates[index];
                update.isInRow = true;
                remainingCount--;
                if (stored.getVersion().compareTo(update.field.getVersion()) <= 0) {
                    writer.writeRaw(row, copiedEnd, stored.getFieldOffset() - copiedEnd);
                    update.writeTo(writer);
                    copiedEnd = stored.getFieldEnd();
                }
            }
        }
        writer.writeRaw(row, copiedEnd, row.length - copiedEnd);
        for (Update update : updates) {
            if (!update.isInRow) {
                update.writeTo(writer);
            }
        }
        return writer.toByteArray();
    }

    static boolean writesKey(byte[] delta, NameDictionary names, Predicate<String> isKey) {
        return decodeUpdates(delta).stream().anyMatch(update -> isKey.test(names.read(update.name.newReader())));
    }

    /** Returns the index of {@code name} in {@code sortedUpdates}, or -1. */
    private static int findUpdate(Update[] sortedUpdates, Slice name) {
        for (int low = 0, high = sortedUpdates.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int comparison = Slice.compare(sortedUpdates[middle].name, name);
            if (comparison == 0) {
                return middle;
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -1;
    }

    private static List<Update> decodeUpdates(byte[] delta) {
        List<Update> updates = new ArrayList<>(2);
        for (int offset = 0; offset < delta.length; ) {
            VertexRow field = VertexRow.openField(delta, offset);
            updates.add(new Update(field));
            offset = field.getFieldEnd();
        }
        return updates;
    }
}
