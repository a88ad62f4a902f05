package io.stratagraph.protocol.transaction;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the participants' shares of one commit, and stops as soon as they exceed a limit. */
final class ShareEncoder {
    /** Holds both halves of the largest edge properties that a transaction may write. */
    private static final long MIN_LIMIT_BYTES = 40 << 20;

    private static final long MAX_LIMIT_BYTES = 1 << 30;
    private static final int MAX_ELEMENT_CONDITION_COUNT = 16;
    private static final int CHUNK_BYTES = 128 << 10;
    private static final Codec<Mutation> MUTATION_CODEC = Codecs.forType(Mutation.class);
    private static final Codec<ReadCondition> CONDITION_CODEC = Codecs.forType(ReadCondition.class);

    /** The lists of one {@link PrepareRecord}. */
    record EncodedShare(byte[] mutations, byte[] conditions) {}

    private final long maxBytes;
    private final byte[] encodedSearches;
    private final @Nullable CommitOrigin origin;
    private final int shareCount;
    private long byteCount;

    /** A share exists three times while it is sent, so all of them may take a third of {@code memoryBytes}. */
    ShareEncoder(CommitRequest request, int shareCount, long memoryBytes) {
        this.shareCount = shareCount;
        this.maxBytes = request.mutations().size() <= PrepareRecord.MAX_ELEMENT_MUTATION_COUNT
                        && request.conditions().size() <= MAX_ELEMENT_CONDITION_COUNT
                ? Long.MAX_VALUE
                : Math.clamp(memoryBytes / 3, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
        this.origin = request.origin();
        this.encodedSearches =
                request.searches().isEmpty() ? new byte[0] : PrepareRecord.SEARCHES_CODEC.toBytes(request.searches());
    }

    /** Throws {@code INVALID_REQUEST} if the share of {@code partition}, or all shares so far, are too large. */
    EncodedShare encodeShare(int partition, List<Mutation> mutations, List<ReadCondition> conditions) {
        EncodedShare share = new EncodedShare(
                encodeList(
                        mutations,
                        MUTATION_CODEC,
                        origin == null || mutations.isEmpty()
                                ? new byte[0]
                                : origin.encodeForShare(mutations, shareCount)),
                encodeList(conditions, CONDITION_CODEC, encodedSearches));
        String violation = PrepareRecord.findSizeViolation(
                (long) share.mutations.length + share.conditions.length, mutations.size());
        if (violation != null) {
            throw StratagraphException.invalidRequest("Partition=%d %s".formatted(partition, violation));
        }
        return share;
    }

    /** Collects chunks, because a growing buffer would take up to three times the size of a long list. */
    private <T> byte[] encodeList(List<T> items, Codec<T> codec, byte[] suffix) {
        long startByteCount = byteCount;
        List<byte[]> chunks = new ArrayList<>(1);
        ByteWriter writer = new ByteWriter();
        writer.writeVarInt(items.size());
        for (T item : items) {
            codec.encode(writer, item);
            if (writer.getSize() >= CHUNK_BYTES) {
                chunks.add(takeChunk(writer));
            }
        }
        writer.writeRaw(suffix);
        chunks.add(takeChunk(writer));
        if (chunks.size() == 1) {
            return chunks.getFirst();
        }
        ByteBuffer whole = ByteBuffer.allocate(Math.toIntExact(byteCount - startByteCount));
        chunks.forEach(whole::put);
        return whole.array();
    }

    private byte[] takeChunk(ByteWriter writer) {
        byteCount += writer.getSize();
        if (byteCount > maxBytes) {
            throw StratagraphException.invalidRequest(
                    "With its ids and read keys, the transaction exceeds maxCommitBytes=%d on this front server; split it"
                            .formatted(maxBytes));
        }
        byte[] chunk = writer.toByteArray();
        writer.truncate(0);
        return chunk;
    }
}
