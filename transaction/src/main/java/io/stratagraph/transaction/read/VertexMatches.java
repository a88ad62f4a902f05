package io.stratagraph.transaction.read;

import io.stratagraph.model.codec.ByteReader;

/** Whether each vertex of a read exists and matches its query. A result that is not set is false. */
public final class VertexMatches extends ResultColumn<Boolean> {
    private final boolean[] matches;

    VertexMatches(int keyCount) {
        matches = new boolean[keyCount];
    }

    public void setMatch(int index, boolean isMatch) {
        matches[index] = isMatch;
    }

    @Override
    public void readValue(int index, ByteReader reader) {
        matches[index] = reader.readBoolean();
    }

    @Override
    public Boolean get(int index) {
        return matches[index];
    }

    @Override
    public int size() {
        return matches.length;
    }
}
