package io.stratagraph.storage.graph;

import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.query.PropertyFilter;
import io.stratagraph.model.query.VertexQuery;
import io.stratagraph.protocol.storage.VertexAnswers;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a {@link VertexQuery} in the format of {@link VertexAnswers}. Returned values are copied, not decoded. */
final class VertexReader extends KeyReader {
    private final NameDictionary names;
    private final VertexMatcher matcher;
    private final boolean returnsRecord;

    /** The encoded names of the properties to return; null returns all. */
    private final byte @Nullable [][] propertyKeys;

    /** The encoded names of the properties that are returned or filtered; null means all. */
    private final byte @Nullable [][] usedKeys;

    VertexReader(VertexQuery query, NameDictionary names) {
        super(KeySpace.VERTEX);
        this.names = names;
        this.matcher = new VertexMatcher(query, names);
        this.returnsRecord = query.returnsRecord();
        this.propertyKeys = query.propertyKeys() == null ? null : names.encodeAll(query.propertyKeys());
        List<String> returnedKeys = returnsRecord ? query.propertyKeys() : List.of();
        this.usedKeys = returnedKeys == null
                ? null
                : names.encodeAll(Stream.concat(
                                returnedKeys.stream(), query.filters().stream().map(PropertyFilter::key))
                        .toList());
    }

    @Override
    void writeAnswers(ProbedGroups groups, int firstKey, int endKey, long timestamp, ByteWriter output) {
        for (int key = firstKey; key < endKey; key++) {
            Slice row = groups.getRow(key, usedKeys, timestamp);
            boolean isMatch = matcher.matches(row);
            output.writeBoolean(isMatch);
            if (isMatch && returnsRecord) {
                VertexRow.writeAnswer(row, names, propertyKeys, output);
            }
        }
    }
}
