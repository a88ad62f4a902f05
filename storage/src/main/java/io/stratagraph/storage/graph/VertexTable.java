package io.stratagraph.storage.graph;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.Version;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.IntentRecord;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.PropertyValue;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.model.schema.ElementType;
import io.stratagraph.model.schema.IndexDefinition;
import io.stratagraph.model.schema.IndexType;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.EventLoop;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import io.stratagraph.storage.format.NameDictionary;
import io.stratagraph.storage.format.RowDelta;
import io.stratagraph.storage.format.RowStub;
import io.stratagraph.storage.format.VertexRow;
import io.stratagraph.storage.graph.TextKeyCache.IndexedText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes and validates the vertex rows of one partition, and derives their intent records. */
final class VertexTable {
    private final VersionedStore store;
    private final KeyLayout layout;
    private final NameDictionary names;
    private final ByteWriter keyWriter = new ByteWriter();
    private final TextKeyCache textKeys;
    private Schema schema = Schema.EMPTY;
    private List<IndexDefinition> indexes = List.of();
    private List<IndexDefinition> textIndexes = List.of();
    private final CompositeIntents composites;

    VertexTable(EventLoop loop, VersionedStore store, KeyLayout layout, NameDictionary names) {
        this.store = store;
        this.layout = layout;
        this.names = names;
        this.textKeys = new TextKeyCache(loop, mutations -> listTexts(mutations, true));
        this.composites = new CompositeIntents(names);
    }

    TextKeyCache getTextKeys() {
        return textKeys;
    }

    void setSchema(Schema newSchema) {
        schema = newSchema;
        indexes = schema.listIndexes(ElementType.VERTEX);
        composites.setIndexes(indexes);
        textIndexes = indexes.stream()
                .filter(index -> index.isVertexIndexOfType(IndexType.TEXT))
                .toList();
    }

    /** Does not read: validation has shown that the id is free. */
    void create(VertexRecord vertex, long timestamp, Consumer<IntentRecord> intents) {
        store.write(getKey(vertex.id()), timestamp, null, VertexRow.encode(vertex, names), null);
        derivePostings(indexes, vertex, true, timestamp, textKeys::getKeys, intents);
    }

    void drop(ElementId id, long timestamp, Consumer<IntentRecord> intents) {
        Slice row = getNewestRow(id);
        if (!row.isEmpty()) {
            List<String> indexedKeys = IndexDefinition.listProperties(indexes);
            derivePostings(
                    indexes,
                    VertexRow.decode(id, row, names, indexedKeys),
                    false,
                    timestamp,
                    textKeys::getKeys,
                    intents);
            store.write(getKey(id), timestamp, row.toSharedArray(), null, null);
        }
    }

    /**
     * Applies the consecutive writes to one vertex from {@code startIndex} on as one change, so that the row is logged once.
     * Returns the index after them. A write that is older than the stored one leaves the row unchanged, but older
     * snapshots see it.
     */
    int setProperties(List<Mutation> mutations, int startIndex, Version version, Consumer<IntentRecord> intents) {
        ElementId id = ((Mutation.SetProperty) mutations.get(startIndex)).vertex();
        int endIndex = findWrite(mutations, startIndex + 1, id) == null
                ? startIndex + 1
                : findEndOfWrites(mutations, startIndex, id);
        Slice row = getNewestRow(id);
        if (row.isEmpty()) {
            return endIndex;
        }
        byte[] before = row.toSharedArray();
        List<Mutation> writes = mutations.subList(startIndex, endIndex);
        byte[] delta = encodeDelta(before, writes, version, intents);
        byte[] after = RowDelta.apply(before, delta);
        composites.deriveIntents(id, writes, before, after, version.commitTimestamp(), intents);
        store.write(getKey(id), version.commitTimestamp(), before, after, delta);
        return endIndex;
    }

    /** Returns the {@link RowDelta} of {@code writes} to the row {@code before}, and emits their intent records. */
    private byte[] encodeDelta(byte[] before, List<Mutation> writes, Version version, Consumer<IntentRecord> intents) {
        String label = names.read(new ByteReader(before));
        ByteWriter deltaWriter = new ByteWriter();
        for (Mutation mutation : writes) {
            Mutation.SetProperty write = (Mutation.SetProperty) mutation;
            byte[] name = names.intern(write.key());
            for (IndexDefinition definition : schema.findIndexes(label, write.key())) {
                if (!definition.isComposite()) {
                    deriveWriteIntents(definition, before, name, write, version, intents);
                }
            }
            VertexRow.writeField(deltaWriter, name, version, write.values());
        }
        return deltaWriter.toByteArray();
    }

    /** Emits a superset of the postings that {@code mutations} will make live, with timestamp 0. */
    void derivePendingPostings(List<Mutation> mutations, Consumer<IntentRecord> postings) {
        Map<ElementId, String> createdLabels = new HashMap<>();
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.CreateVertex(VertexRecord vertex)) {
                createdLabels.put(vertex.id(), vertex.label());
                derivePostings(indexes, vertex, true, 0, postings);
            } else if (mutation instanceof Mutation.SetProperty write) {
                String label = createdLabels.get(write.vertex());
                for (IndexDefinition index :
                        label == null ? findPossibleIndexes(write) : schema.findIndexes(label, write.key())) {
                    if (!index.isComposite()) {
                        index.deriveIntents(
                                write.vertex(), List.of(), PropertyValue.unwrapValues(write.values()), 0, postings);
                    }
                }
            }
        }
        composites.derivePendingPostings(mutations, this::getNewestRow, postings);
    }

    /** Returns what {@code mutations} may write to text indexes. With {@code includesStored}, reads the rows for what they replace. */
    List<IndexedText> listTexts(List<Mutation> mutations, boolean includesStored) {
        if (textIndexes.isEmpty()) {
            return List.of();
        }
        List<String> keys = IndexDefinition.listProperties(textIndexes);
        List<IndexedText> texts = new ArrayList<>();
        for (Mutation mutation : mutations) {
            if (mutation instanceof Mutation.CreateVertex(VertexRecord vertex)) {
                addTexts(vertex, texts);
            } else if (mutation instanceof Mutation.DropVertex drop && includesStored) {
                addStoredTexts(drop.vertex(), keys, texts);
            } else if (mutation instanceof Mutation.SetProperty write && keys.contains(write.key())) {
                findPossibleIndexes(write).stream()
                        .filter(index -> index.isVertexIndexOfType(IndexType.TEXT))
                        .forEach(
                                index -> texts.add(new IndexedText(index, PropertyValue.unwrapValues(write.values()))));
                if (includesStored) {
                    addStoredTexts(write.vertex(), List.of(write.key()), texts);
                }
            }
        }
        return texts;
    }

    private void addStoredTexts(ElementId id, List<String> keys, List<IndexedText> texts) {
        VertexRecord stored = findNewestVertex(id, keys);
        if (stored != null) {
            addTexts(stored, texts);
        }
    }

    /** Returns the vertex with only {@code keys}, after all applied commits. */
    @Nullable
    VertexRecord findNewestVertex(ElementId id, List<String> keys) {
        Slice row = getNewestRow(id);
        return row.isEmpty() ? null : VertexRow.decode(id, row, names, keys);
    }

    private void addTexts(VertexRecord vertex, List<IndexedText> texts) {
        for (IndexDefinition index : textIndexes) {
            List<PropertyValue> values = index.getValues(vertex.properties());
            if (index.acceptsLabel(vertex.label()) && !values.isEmpty()) {
                texts.add(new IndexedText(index, PropertyValue.unwrapValues(values)));
            }
        }
    }

    /** Returns the indexes that {@code write} maintains, or those of its key on any label if the row is not in memory. */
    private List<IndexDefinition> findPossibleIndexes(Mutation.SetProperty write) {
        Slice row = findCachedRow(write.vertex());
        if (row == null) {
            return indexes.stream()
                    .filter(index -> index.dependsOnVertexKey(write.key()))
                    .toList();
        }
        return row.isEmpty()
                ? List.of()
                : schema.findIndexes(names.read(RowStub.getLabelRow(row).newReader()), write.key());
    }

    /** Returns the length of the newest row, or 0 if the vertex does not exist. */
    int getRowLength(ElementId id) {
        Slice row = findCachedRow(id);
        return row == null ? getNewestRow(id).length() : RowStub.getRowLength(row);
    }

    boolean isCached(ElementId id) {
        layout.writeUnitKey(keyWriter, KeySpace.VERTEX, id);
        return store.isCached(Slice.of(keyWriter));
    }

    /** Returns whether the vertex was created or dropped after {@code timestamp}. */
    boolean hasExistenceChangedSince(ElementId id, long timestamp) {
        long header = KeyLayout.getHeader(KeySpace.VERTEX.ordinal(), id.hashCode());
        return !store.isReadable(timestamp)
                || (store.getHistoryFilter().mayHaveStructuralChangeAfter(header, timestamp)
                        && hasChangedSince(id, timestamp, _ -> false));
    }

    /** Returns whether the vertex was created or dropped, or a key that {@code isRead} accepts was written. */
    boolean hasChangedSince(ElementId id, long timestamp, Predicate<String> isRead) {
        byte[] key = getKey(id);
        return store.hasChangeAfter(key, VersionedStore.ALL_LABELS, timestamp, change -> {
            byte[] delta = change.copyDelta();
            return delta == null || RowDelta.writesKey(delta, names, isRead);
        });
    }

    /** Emits every posting of {@code vertex} in {@code indexes} as live or as retired. */
    static void derivePostings(
            List<IndexDefinition> indexes,
            VertexRecord vertex,
            boolean live,
            long timestamp,
            Consumer<IntentRecord> intents) {
        derivePostings(indexes, vertex, live, timestamp, IndexDefinition::encodeKeys, intents);
    }

    private static void derivePostings(
            List<IndexDefinition> indexes,
            VertexRecord vertex,
            boolean live,
            long timestamp,
            BiFunction<IndexDefinition, List<Object>, List<byte[]>> keyEncoder,
            Consumer<IntentRecord> intents) {
        for (IndexDefinition index : indexes) {
            if (index.acceptsLabel(vertex.label())) {
                List<byte[]> keys =
                        keyEncoder.apply(index, PropertyValue.unwrapValues(index.getValues(vertex.properties())));
                index.emitIntents(vertex.id(), live ? List.of() : keys, live ? keys : List.of(), timestamp, intents);
            }
        }
    }

    /** Returns the end of the run of writes to distinct keys of one vertex that begins at {@code startIndex}. */
    static int findEndOfWrites(List<Mutation> mutations, int startIndex, ElementId vertex) {
        Set<String> keys = new HashSet<>();
        for (int index = startIndex; ; index++) {
            Mutation.SetProperty write = findWrite(mutations, index, vertex);
            if (write == null || !keys.add(write.key())) {
                return index;
            }
        }
    }

    private static Mutation.@Nullable SetProperty findWrite(List<Mutation> mutations, int index, ElementId vertex) {
        return index < mutations.size()
                        && mutations.get(index) instanceof Mutation.SetProperty write
                        && write.vertex().equals(vertex)
                ? write
                : null;
    }

    private void deriveWriteIntents(
            IndexDefinition index,
            byte[] row,
            byte[] name,
            Mutation.SetProperty write,
            Version version,
            Consumer<IntentRecord> intents) {
        VertexRow stored = VertexRow.open(Slice.of(row));
        boolean found = stored.findField(name);
        List<byte[]> storedKeys =
                found ? textKeys.getKeys(index, PropertyValue.unwrapValues(stored.decodeValues())) : List.of();
        List<byte[]> writtenKeys = textKeys.getKeys(index, PropertyValue.unwrapValues(write.values()));
        if (found && stored.getVersion().compareTo(version) > 0) {
            long storedTimestamp = stored.getVersion().commitTimestamp();
            index.deriveSupersededIntents(write.vertex(), writtenKeys, storedKeys, storedTimestamp, intents);
        } else {
            index.emitIntents(write.vertex(), storedKeys, writtenKeys, version.commitTimestamp(), intents);
        }
    }

    private @Nullable Slice findCachedRow(ElementId id) {
        layout.writeUnitKey(keyWriter, KeySpace.VERTEX, id);
        return store.findValue(Slice.of(keyWriter));
    }

    /** See {@link VersionedStore#getNewestValue}. */
    Slice getNewestRow(ElementId id) {
        layout.writeUnitKey(keyWriter, KeySpace.VERTEX, id);
        return store.getNewestValue(Slice.of(keyWriter));
    }

    byte[] getKey(ElementId id) {
        layout.writeUnitKey(keyWriter, KeySpace.VERTEX, id);
        return keyWriter.toByteArray();
    }
}
