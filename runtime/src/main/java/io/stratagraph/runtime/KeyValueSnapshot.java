package io.stratagraph.runtime;

/** An immutable view of a {@link KeyValueStore}. Must be closed, after its iterators. */
public interface KeyValueSnapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
}
