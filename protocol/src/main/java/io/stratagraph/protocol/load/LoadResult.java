package io.stratagraph.protocol.load;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import java.util.List;

/** The response to a {@link LoadBatch} that was applied. */
public record LoadResult(List<MultiValuedCount> multiValuedCounts) {
    public static final LoadResult EMPTY = new LoadResult(List.of());
    public static final Codec<LoadResult> CODEC =
            Codecs.forType(LoadResult.class).withFormatVersion("load result", 1);

    /** The number of vertices on which {@code key} had at most one value before the batch, and has several after it. */
    public record MultiValuedCount(String key, long vertexCount) {}
}
