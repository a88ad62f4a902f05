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

    /** Returns the indexes of the vertices that match, in order. */
    public int[] listMatches() {
        int matchCount = 0;
        for (boolean isMatch : matches) {
            matchCount += isMatch ? 1 : 0;
        }
        int[] indexes = new int[matchCount];
        for (int index = 0, count = 0; count < matchCount; index++) {
            indexes[count] = index;
            count += matches[index] ? 1 : 0;
        }
        return indexes;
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
