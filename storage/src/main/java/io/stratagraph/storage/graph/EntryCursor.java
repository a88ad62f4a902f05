package io.stratagraph.storage.graph;

import io.stratagraph.runtime.KeyValueIterator;

/** Iterates over keys and values in one direction of key order. Starts before the first entry; must be closed. */
interface EntryCursor extends AutoCloseable {
    boolean next();

    byte[] getKey();

    byte[] getValue();

    @Override
    void close();

    static EntryCursor of(KeyValueIterator iterator) {
        return new EntryCursor() {
            @Override
            public boolean next() {
                return iterator.next();
            }

            @Override
            public byte[] getKey() {
                return iterator.getKey();
            }

            @Override
            public byte[] getValue() {
                return iterator.getValue();
            }

            @Override
            public void close() {
                iterator.close();
            }
        };
    }
}
