package io.stratagraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stratagraph.model.ElementId;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.VertexRecord;
import io.stratagraph.protocol.cluster.ClusterView;
import io.stratagraph.protocol.storage.ReadBatchResponse;
import io.stratagraph.protocol.storage.ReadRequest;
import io.stratagraph.protocol.storage.ReadResult;
import io.stratagraph.protocol.storage.StorageMethods;
import io.stratagraph.protocol.storage.VertexResults;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Decodes the results of keyed reads for tests. */
public final class ResultDecoder {
    private ResultDecoder() {}

    /** Returns the matching vertices of a read of {@code ids} whose query returns records. */
    public static List<VertexRecord> decodeVertices(ReadResult result, List<ElementId> ids) {
        ByteReader reader = openResults(result);
        List<VertexRecord> records = ids.stream()
                .map(id -> VertexResults.readRecord(reader, id))
                .filter(Objects::nonNull)
                .toList();
        assertThat(reader.hasRemaining()).isFalse();
        return records;
    }

    /** Returns all results of {@code result}, each of which has the format of {@code codec}. */
    public static <T> List<T> decodeResults(ReadResult result, Codec<T> codec) {
        List<T> results = new ArrayList<>();
        for (ByteReader reader = openResults(result); reader.hasRemaining(); ) {
            results.add(codec.decode(reader));
        }
        return results;
    }

    /** Returns the first result in {@code response}. */
    public static ReadResult getFirstResult(ReadBatchResponse response) {
        List<ReadResult> results = new ArrayList<>();
        response.forEachResult((result, _) -> results.add(result));
        return results.getFirst();
    }

    /** Sends {@code request} until the partition's leader serves or refuses it. */
    public static CompletableFuture<ReadResult> readFromLeader(
            ClusterView view, ReadRequest request, long deadlineNanos) {
        return view.getRouter()
                .callLeader(
                        request.partition(),
                        StorageMethods.READ,
                        request,
                        deadlineNanos,
                        response -> getFirstResult(response) instanceof ReadResult.Refused ? null : response.redirect())
                .thenApply(ResultDecoder::getFirstResult);
    }

    private static ByteReader openResults(ReadResult result) {
        assertThat(result).isInstanceOf(ReadResult.KeyResults.class);
        return ((ReadResult.KeyResults) result).newReader();
    }
}
