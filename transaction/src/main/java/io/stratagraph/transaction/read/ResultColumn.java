package io.stratagraph.transaction.read;

import io.stratagraph.model.codec.ByteReader;
import java.util.AbstractList;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** The results of one {@link FrontierRead}, by the index of their key. Each is set once, in any order. */
public abstract sealed class ResultColumn<V extends @Nullable Object> extends AbstractList<V> implements RandomAccess
        permits DecodedValues, NeighborLists, VertexMatches {
    /** Sets the result at {@code index} from the bytes that a storage node returns for its key. It does not keep the reader's array. */
    public abstract void readValue(int index, ByteReader reader);

    /** Sets the result at {@code index} to a value that reads its key on demand, or returns false if the column has no such values. */
    boolean tryPostponeValue(int index) {
        return false;
    }

    /** Frees the results, after the read has failed. */
    void discardValues() {}
}
