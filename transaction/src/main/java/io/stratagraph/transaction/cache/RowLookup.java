package io.stratagraph.transaction.cache;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.stream.ChangeEvents;
import io.stratagraph.runtime.cache.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a {@link VertexQuery} on {@link CachedRow}s, in the format of {@code VertexResults}. */
final class RowLookup implements KeyLookup {
    private final VertexQuery query;
    private final ByteWriter keyBuffer;
    private final ByteWriter entryBuffer;
    private final Slice[] labels;
    private final Slice[] filterKeys;

    /** Null returns all properties. */
    private final Slice @Nullable [] returnedKeys;

    RowLookup(VertexQuery query, ByteWriter keyBuffer, ByteWriter entryBuffer) {
        this.query = query;
        this.keyBuffer = keyBuffer;
        this.entryBuffer = entryBuffer;
        this.labels = encodeNames(query.labels());
        this.filterKeys = new Slice[query.filters().size()];
        for (int index = 0; index < filterKeys.length; index++) {
            filterKeys[index] = CachedRow.encodeName(query.filters().get(index).key());
        }
        List<String> keys = listReturnedKeys();
        this.returnedKeys = keys == null ? null : encodeNames(keys);
    }

    @Override
    public Outcome writeResult(PartitionCache partition, ElementId id, long timestamp, ByteWriter output) {
        CacheEntry entry = partition.readEntry(Slice.of(createKey(id, 0)), entryBuffer);
        if (entry == null || !entry.servesSnapshot(timestamp)) {
            return entry == null ? Outcome.ABSENT : Outcome.UNUSABLE;
        }
        Slice row = entry.base();
        if (!entry.changes().isEmpty()) {
            List<Mutation> mutations = entry.listMutations(timestamp, this::usesChange, _ -> true);
            if (mutations == null) {
                return Outcome.UNUSABLE;
            }
            row = CachedRow.applyMutations(row, mutations);
        }
        boolean isMatch = !row.isEmpty() && matches(row);
        output.writeBoolean(isMatch);
        if (isMatch && query.returnsRecord()) {
            writeRecord(row, output);
        }
        return Outcome.HIT;
    }

    @Override
    public int getEntryCount() {
        return 1;
    }

    @Override
    public ByteWriter createKey(ElementId id, int entryIndex) {
        keyBuffer.truncate(0);
        ChangeEvents.writeRowKey(keyBuffer, id);
        return keyBuffer;
    }

    @Override
    public int hashEntries() {
        return 0;
    }

    private @Nullable List<String> listReturnedKeys() {
        return query.returnsRecord() ? query.propertyKeys() : List.of();
    }

    private boolean usesChange(Change change) {
        List<String> keys = listReturnedKeys();
        if (keys == null || change.scope() == Change.WHOLE_ENTRY) {
            return true;
        }
        for (PropertyFilter filter : query.filters()) {
            if (Change.computeScope(filter.key()) == change.scope()) {
                return true;
            }
        }
        return keys.stream().anyMatch(key -> Change.computeScope(key) == change.scope());
    }

    private boolean matches(Slice row) {
        ByteReader reader = row.newReader();
        Slice label = Slice.read(reader);
        if (labels.length > 0 && !containsName(labels, label)) {
            return false;
        }
        int passedCount = 0;
        while (passedCount < filterKeys.length && reader.hasRemaining()) {
            Slice key = Slice.read(reader);
            Slice values = Slice.read(reader);
            for (int index = 0; index < filterKeys.length; index++) {
                if (isSameName(key, filterKeys[index])) {
                    if (!query.filters().get(index).testEncodedValues(values.newReader())) {
                        return false;
                    }
                    passedCount++;
                }
            }
        }
        return passedCount == filterKeys.length;
    }

    private void writeRecord(Slice row, ByteWriter output) {
        ByteReader reader = row.newReader();
        CachedRow.writeSlice(output, Slice.read(reader));
        while ((returnedKeys == null || returnedKeys.length > 0) && reader.hasRemaining()) {
            Slice key = Slice.read(reader);
            Slice values = Slice.read(reader);
            if (returnedKeys == null || containsName(returnedKeys, key)) {
                output.writeBoolean(true);
                CachedRow.writeSlice(output, key);
                values.writeTo(output);
            }
        }
        output.writeBoolean(false);
    }

    private static Slice[] encodeNames(List<String> names) {
        Slice[] encoded = new Slice[names.size()];
        for (int index = 0; index < encoded.length; index++) {
            encoded[index] = CachedRow.encodeName(names.get(index));
        }
        return encoded;
    }

    private static boolean containsName(Slice[] names, Slice name) {
        for (Slice candidate : names) {
            if (isSameName(candidate, name)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isSameName(Slice left, Slice right) {
        return left.length() == right.length() && Slice.compare(left, right) == 0;
    }
}
