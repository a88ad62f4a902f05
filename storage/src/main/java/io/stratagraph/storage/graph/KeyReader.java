package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;

/** A read of vertices, adjacency lists or claims, prepared for any keys. Valid until the dictionary gains a name. */
public abstract class KeyReader {
    final KeySpace space;

    KeyReader(KeySpace space) {
        this.space = space;
    }

    /** Appends the answers for the keys from {@code firstKey} to {@code endKey - 1} of {@code groups}. */
    abstract void writeAnswers(ProbedGroups groups, int firstKey, int endKey, long timestamp, ByteWriter output);
}
