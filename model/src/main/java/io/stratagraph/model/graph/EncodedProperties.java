package io.stratagraph.model.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.StringCache;
import io.stratagraph.model.codec.typed.ValueCodec;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a small vertex, which stay encoded until their first use as a map. Each key has one scalar value, without an id or
 * meta-properties. Immutable and thread-safe.
 *
 * <pre>
 * properties = {1 key values} 0
 * </pre>
 */
public final class EncodedProperties extends AbstractMap<String, List<PropertyValue>> {
    /** Larger properties are decoded at once, so that they are not in memory in both forms. */
    private static final int MAX_BYTE_COUNT = 1024;

    /** Visits the properties in their order. */
    public final class Cursor {
        private final ByteReader reader = new ByteReader(bytes);
        private int startOffset;
        private int keyOffset;
        private int keyLength;

        /** Moves to the next property, whose value the caller must then read or skip. Returns false after the last one. */
        public boolean next() {
            startOffset = reader.getPosition();
            if (!reader.readBoolean()) {
                return false;
            }
            keyLength = reader.readVarInt();
            keyOffset = reader.skip(keyLength);
            // The count of values, and the flags of the only one.
            reader.skip(2);
            return true;
        }

        /** Returns the reader, at the {@link ValueCodec} form of the value. Its array has the UTF-8 bytes of the key too. */
        public ByteReader getReader() {
            return reader;
        }

        public String getKey() {
            return StringCache.decode(bytes, keyOffset, keyLength);
        }

        public int getKeyOffset() {
            return keyOffset;
        }

        public int getKeyLength() {
            return keyLength;
        }

        /** Moves past the value of the next property with {@code key}, and returns whether there is one. */
        private boolean skipPast(String key) {
            while (next()) {
                ValueCodec.skipValue(reader);
                if (getKey().equals(key)) {
                    return true;
                }
            }
            return false;
        }
    }

    private final byte[] bytes;
    private final int keyCount;
    private volatile @Nullable Map<String, List<PropertyValue>> decoded;

    private EncodedProperties(byte[] bytes, int keyCount) {
        this.bytes = bytes;
        this.keyCount = keyCount;
    }

    /** Reads any properties, into an unmodifiable map that does not share the reader's array. */
    public static Map<String, List<PropertyValue>> readProperties(ByteReader reader) {
        int start = reader.getPosition();
        ByteReader scanner = new ByteReader(reader.getBuffer(), start, reader.getRemaining());
        int keyCount = 0;
        for (; scanner.readBoolean(); keyCount++) {
            scanner.skip(scanner.readVarInt());
            if (scanner.readVarInt() != 1
                    || scanner.readByte() != 0
                    || !ValueCodec.trySkipScalar(scanner)
                    || scanner.getPosition() - start > MAX_BYTE_COUNT) {
                return decodeProperties(reader);
            }
        }
        reader.skip(scanner.getPosition() - start);
        return keyCount == 0
                ? Map.of()
                : new EncodedProperties(Arrays.copyOfRange(reader.getBuffer(), start, reader.getPosition()), keyCount);
    }

    /** Like {@link #readProperties}, but always decodes them at once. */
    public static Map<String, List<PropertyValue>> decodeProperties(ByteReader reader) {
        if (!reader.readBoolean()) {
            return Map.of();
        }
        String firstKey = reader.readName();
        List<PropertyValue> firstValues = PropertyValue.readList(reader);
        if (!reader.readBoolean()) {
            return Collections.singletonMap(firstKey, firstValues);
        }
        Map<String, List<PropertyValue>> properties = new LinkedHashMap<>(8);
        properties.put(firstKey, firstValues);
        do {
            properties.put(reader.readName(), PropertyValue.readList(reader));
        } while (reader.readBoolean());
        return Collections.unmodifiableMap(properties);
    }

    public Cursor openCursor() {
        return new Cursor();
    }

    /** Returns the properties that have one of {@code keys}, in the order of their first occurrence there. */
    public EncodedProperties selectKeys(List<String> keys) {
        ByteWriter selected = new ByteWriter(bytes.length + Long.BYTES);
        int selectedCount = 0;
        for (int index = 0; index < keys.size(); index++) {
            Cursor cursor = new Cursor();
            if (cursor.skipPast(keys.get(index)) && keys.indexOf(keys.get(index)) == index) {
                selected.writeRaw(bytes, cursor.startOffset, cursor.reader.getPosition() - cursor.startOffset);
                selectedCount++;
            }
        }
        selected.writeBoolean(false);
        return new EncodedProperties(selected.toByteArray(), selectedCount);
    }

    /** Returns about the heap size of the decoded form. */
    public long estimateBytes() {
        return (long) keyCount * (RecordSizes.ENTRY_BYTES + RecordSizes.SCALAR_BYTES) + bytes.length;
    }

    @Override
    public int size() {
        return keyCount;
    }

    @Override
    public boolean containsKey(Object key) {
        return key instanceof String name && (decoded == null ? new Cursor().skipPast(name) : get(name) != null);
    }

    @Override
    public @Nullable List<PropertyValue> get(Object key) {
        return getDecoded().get(key);
    }

    @Override
    public void forEach(BiConsumer<? super String, ? super List<PropertyValue>> action) {
        getDecoded().forEach(action);
    }

    @Override
    public Set<Entry<String, List<PropertyValue>>> entrySet() {
        return getDecoded().entrySet();
    }

    private Map<String, List<PropertyValue>> getDecoded() {
        Map<String, List<PropertyValue>> properties = decoded;
        if (properties == null) {
            properties = decodeProperties(new ByteReader(bytes));
            decoded = properties;
        }
        return properties;
    }
}
