package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.EncodedFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.transaction.read.ResultColumn;
import io.stratagraph.transaction.read.VertexMatches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link VertexQuery} on {@link CachedRow}s. */
final class RowLookup extends KeyLookup {
    private final VertexQuery query;
    private final @Nullable VertexMatches matches;
    private final int[] labels;
    private final int[] filterKeys;
    private final EncodedFilter[] filters;

    /** Null returns all properties. */
    private final int @Nullable [] returnedKeys;

    RowLookup(
            VertexQuery query,
            NameTable names,
            @Nullable ReplicatedFilter filter,
            ResultColumn<?> results,
            ByteWriter output) {
        super(ChangeEvents.ROW, names, filter, results, output);
        this.query = query;
        this.matches = results instanceof VertexMatches column ? column : null;
        this.labels = findTokens(query.labels());
        this.filterKeys = findKeyTokens(query.filters());
        this.filters = EncodedFilter.compileFilters(query.filters());
        List<String> keys = query.returnsRecord() ? query.propertyKeys() : List.of();
        this.returnedKeys = keys == null ? null : findTokens(keys);
    }

    @Override
    Outcome evaluateValue(PartitionCache partition, byte[] array, int start, int end, int index) {
        boolean isMatch = start < end && matchesRow(array, start, end);
        if (matches != null) {
            matches.setMatch(index, isMatch);
            return Outcome.HIT;
        }
        output.truncate(0);
        output.writeBoolean(isMatch);
        if (isMatch && query.returnsRecord()) {
            writeRecord(array, start, end);
        }
        setEncodedResult(index);
        return Outcome.HIT;
    }

    @Override
    public boolean test(Change change) {
        return returnedKeys == null
                || change.scope() == Change.WHOLE_ENTRY
                || NameTable.containsToken(filterKeys, change.scope())
                || NameTable.containsToken(returnedKeys, change.scope());
    }

    private boolean matchesRow(byte[] array, int start, int end) {
        if (labels.length > 0 && !NameTable.containsToken(labels, Fields.readShort(array, start))) {
            return false;
        }
        for (int index = 0; index < filterKeys.length; index++) {
            int field = Fields.findField(array, start + CachedRow.LABEL_BYTES, end, filterKeys[index]);
            if (field == Fields.NOT_FOUND || !filters[index].testValues(array, field + Fields.HEADER_BYTES)) {
                return false;
            }
        }
        return true;
    }

    /** Writes the format of {@code VertexResults}. */
    private void writeRecord(byte[] array, int start, int end) {
        output.writeRaw(names.getEncoding(Fields.readShort(array, start)));
        for (int field = start + CachedRow.LABEL_BYTES; field < end; field = Fields.getEnd(array, field)) {
            int key = Fields.getToken(array, field);
            if (returnedKeys == null || NameTable.containsToken(returnedKeys, key)) {
                output.writeBoolean(true);
                output.writeRaw(names.getEncoding(key));
                output.writeRaw(array, field + Fields.HEADER_BYTES, Fields.getLength(array, field));
            }
        }
        output.writeBoolean(false);
    }
}
