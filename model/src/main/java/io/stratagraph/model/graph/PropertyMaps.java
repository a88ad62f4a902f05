package io.stratagraph.model.graph;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.codec.typed.ValueCodec;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Decodes the properties of an edge or a vertex property. A read decodes hundreds, and most have few keys. */
final class PropertyMaps {
    /** Up to this size, comparing each key is faster than hashing. */
    private static final int MAX_ARRAY_ENTRY_COUNT = 8;

    private static final Codec<Map<String, Object>> HASH_MAP_CODEC = Codecs.forMap(Codecs.STRING, ValueCodec.INSTANCE);

    static final Codec<Map<String, Object>> CODEC = Codec.of(HASH_MAP_CODEC::encode, PropertyMaps::readMap);

    private PropertyMaps() {}

    private static Map<String, Object> readMap(ByteReader reader) {
        int count = reader.readCount();
        if (count == 0) {
            return Map.of();
        }
        Object[] keysAndValues = new Object[2 * count];
        for (int index = 0; index < keysAndValues.length; index += 2) {
            keysAndValues[index] = reader.readName();
            keysAndValues[index + 1] = ValueCodec.INSTANCE.decode(reader);
        }
        return createMap(keysAndValues);
    }

    /** Returns the map of the alternating {@code keysAndValues}, which must never change. */
    static Map<String, Object> createMap(Object[] keysAndValues) {
        Map<String, Object> map = new ArrayMap(keysAndValues);
        return keysAndValues.length <= 2 * MAX_ARRAY_ENTRY_COUNT ? map : new LinkedHashMap<>(map);
    }

    /** An unmodifiable map in the order of its array, whose keys are distinct. */
    private static final class ArrayMap extends AbstractMap<String, Object> {
        private final Object[] keysAndValues;

        ArrayMap(Object[] keysAndValues) {
            this.keysAndValues = keysAndValues;
        }

        @Override
        public int size() {
            return keysAndValues.length / 2;
        }

        @Override
        public boolean containsKey(Object key) {
            return findIndex(key) >= 0;
        }

        @Override
        public @Nullable Object get(Object key) {
            int index = findIndex(key);
            return index < 0 ? null : keysAndValues[index + 1];
        }

        @Override
        public void forEach(BiConsumer<? super String, ? super Object> action) {
            for (int index = 0; index < keysAndValues.length; index += 2) {
                action.accept((String) keysAndValues[index], keysAndValues[index + 1]);
            }
        }

        @Override
        public Set<Entry<String, Object>> entrySet() {
            return new AbstractSet<>() {
                @Override
                public int size() {
                    return ArrayMap.this.size();
                }

                @Override
                public Iterator<Entry<String, Object>> iterator() {
                    return new EntryIterator();
                }
            };
        }

        private int findIndex(Object key) {
            for (int index = 0; index < keysAndValues.length; index += 2) {
                if (keysAndValues[index].equals(key)) {
                    return index;
                }
            }
            return -1;
        }

        private final class EntryIterator implements Iterator<Entry<String, Object>> {
            private int index;

            @Override
            public boolean hasNext() {
                return index < keysAndValues.length;
            }

            @Override
            public Entry<String, Object> next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                index += 2;
                return new SimpleImmutableEntry<>((String) keysAndValues[index - 2], keysAndValues[index - 1]);
            }
        }
    }
}
