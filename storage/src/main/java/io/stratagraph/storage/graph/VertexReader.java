package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.VertexResults;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.VertexRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves a {@link VertexQuery} in the format of {@link VertexResults}. Returned values are copied, not decoded. */
final class VertexReader extends KeyReader {
    private final VersionedStore store;
    private final NameDictionary names;
    private final VertexMatcher matcher;
    private final boolean returnsRecord;

    /** The encoded names of the properties to return; null returns all. */
    private final byte @Nullable [][] propertyKeys;

    /** The encoded names of the properties that are returned or filtered; null means all. */
    private final byte @Nullable [][] usedKeys;

    VertexReader(VertexQuery query, VersionedStore store, NameDictionary names) {
        super(KeySpace.VERTEX);
        this.store = store;
        this.names = names;
        this.matcher = new VertexMatcher(query, names);
        this.returnsRecord = query.returnsRecord();
        this.propertyKeys = query.propertyKeys() == null ? null : names.encodeAll(query.propertyKeys());
        List<String> returnedKeys = returnsRecord ? query.propertyKeys() : List.of();
        this.usedKeys = returnedKeys == null ? null : names.encodeAll(addFilteredKeys(returnedKeys, query));
    }

    @Override
    Outcome writeResult(ProbedUnits units, int key, long timestamp, ReadProgress progress, ByteWriter output) {
        Slice row = units.findUnit(UnitKind.VALUE, key, progress);
        if (row == null) {
            return Outcome.NEEDS_LOAD;
        }
        if (RowStub.isMarked(row)) {
            boolean usesOnlyLabel = usedKeys != null && usedKeys.length == 0;
            row = usesOnlyLabel
                            && !store.getHistoryFilter().mayHaveStructuralChangeAfter(units.getHeader(key), timestamp)
                    ? RowStub.getLabelRow(row)
                    : null;
        } else if (units.mayHaveChangeAfter(key, timestamp)
                && !store.getHistoryFilter().isRowUnchanged(units.getHeader(key), row, usedKeys, timestamp)) {
            row = store.undoValue(units.createUnitKey(key), row, timestamp);
        }
        if (row == null) {
            return Outcome.NEEDS_SCAN;
        }
        if (progress.unapplied != null) {
            row = progress.unapplied.applyToRow(units.createUnitKey(key), row);
        }
        writeRow(row, names, output);
        return Outcome.WRITTEN;
    }

    @Override
    Function<StoreView, byte[]> createScan(ProbedUnits units, int key, long timestamp, ReadProgress progress) {
        byte[] rowKey = units.createUnitKey(key);
        NameDictionary sharedNames = names.getReadOnlyCopy();
        return view -> {
            ByteWriter output = new ByteWriter();
            writeRow(Slice.of(view.getValue(rowKey)), sharedNames, output);
            return output.toByteArray();
        };
    }

    /** The row and the result exist together. */
    @Override
    long estimateScanBytes(ProbedUnits units, int key, ReadProgress progress) {
        Slice row = units.findUnit(UnitKind.VALUE, key, progress);
        return row == null ? 0 : 2L * RowStub.getRowLength(row);
    }

    private void writeRow(Slice row, NameDictionary dictionary, ByteWriter output) {
        boolean isMatch = matcher.matches(row);
        output.writeBoolean(isMatch);
        if (isMatch && returnsRecord) {
            VertexRow.writeResult(row, dictionary, propertyKeys, output);
        }
    }

    private static List<String> addFilteredKeys(List<String> returnedKeys, VertexQuery query) {
        List<String> keys = new ArrayList<>(returnedKeys);
        for (PropertyFilter filter : query.filters()) {
            keys.add(filter.key());
        }
        return keys;
    }
}
