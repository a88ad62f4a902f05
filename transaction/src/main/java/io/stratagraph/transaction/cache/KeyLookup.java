package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.transaction.read.ResultColumn;
import io.stratagraph.transaction.read.VertexMatches;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the query of one read on cached values, and sets its results. It belongs to one lane. As a predicate, it tells whether a
 * pending change could affect the result.
 */
abstract sealed class KeyLookup implements Predicate<Change> permits RowLookup, ListLookup {
    final int target;
    final NameTable names;

    /** A filter that covers the query, if that reads rows. */
    final @Nullable ReplicatedFilter filter;

    /** False if a name of the query has no token. An entry could have gained it since, so no key may hit. */
    boolean hasAllTokens = true;

    /** About the size that the results would have in a response. */
    int resultBytes;

    int rejectedCount;

    final ByteWriter output;
    private final ResultColumn<?> results;

    KeyLookup(
            int target,
            NameTable names,
            @Nullable ReplicatedFilter filter,
            ResultColumn<?> results,
            ByteWriter output) {
        this.target = target;
        this.names = names;
        this.filter = filter;
        this.results = results;
        this.output = output;
    }

    /** Sets the result at {@code index} to what storage would return for the value from {@code start} to {@code end}, if that suffices. */
    abstract Outcome evaluateValue(PartitionCache partition, byte[] array, int start, int end, int index);

    /** Adds a hit to the credits within the newest value of an entry. */
    void recordHit(byte[] array, int start, int end) {}

    /** Sets the result at {@code index} to that of a vertex that does not match. */
    final void rejectVertex(int index) {
        rejectedCount++;
        if (results instanceof VertexMatches matches) {
            matches.setMatch(index, false);
        } else {
            output.truncate(0);
            output.writeBoolean(false);
            setEncodedResult(index);
        }
    }

    /** Passes what {@link #output} holds, in the format of a storage node, to the result at {@code index}. */
    final void setEncodedResult(int index) {
        resultBytes += output.getSize();
        results.readValue(index, new ByteReader(output.getBuffer(), 0, output.getSize()));
    }

    final int findToken(String name) {
        int token = names.findToken(name);
        hasAllTokens &= token != NameTable.NO_TOKEN;
        return token;
    }

    final int[] findTokens(List<String> nameList) {
        int[] tokens = new int[nameList.size()];
        for (int index = 0; index < tokens.length; index++) {
            tokens[index] = findToken(nameList.get(index));
        }
        return tokens;
    }

    final int[] findKeyTokens(List<PropertyFilter> filters) {
        int[] tokens = new int[filters.size()];
        for (int index = 0; index < tokens.length; index++) {
            tokens[index] = findToken(filters.get(index).key());
        }
        return tokens;
    }
}
