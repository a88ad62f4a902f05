package io.stratagraph.transaction.cache;

import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.transaction.read.ResultColumn;
import java.util.List;
import java.util.function.Predicate;

/**
 * Evaluates the query of one read on cached values, and sets its results. It belongs to one lane. As a predicate, it tells whether a
 * pending change could affect the result.
 */
abstract sealed class KeyLookup implements Predicate<Change> permits RowLookup, ListLookup {
    final int target;
    final NameTable names;

    /** False if a name of the query has no token. An entry could have gained it since, so no key may hit. */
    boolean hasAllTokens = true;

    /** About the size that the results would have in a response. */
    int resultBytes;

    final ByteWriter output;
    private final ResultColumn<?> results;

    KeyLookup(int target, NameTable names, ResultColumn<?> results, ByteWriter output) {
        this.target = target;
        this.names = names;
        this.results = results;
        this.output = output;
    }

    /** Sets the result at {@code index} to what storage would return for the value from {@code start} to {@code end}, if that suffices. */
    abstract Outcome evaluateValue(PartitionCache partition, byte[] array, int start, int end, int index);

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
