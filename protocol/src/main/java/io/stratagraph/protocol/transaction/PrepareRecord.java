package io.stratagraph.protocol.transaction;

import io.stratagraph.model.Timestamps;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.graph.ReadCondition;
import io.stratagraph.model.query.SearchCondition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One participant's share of a transaction. The lists stay encoded, so that a leader copies them into its log and a
 * follower decodes only the mutations, and only when they commit.
 *
 * @param recoveryDelayMillis how long a participant waits for the decision before it starts recovery. It must be equal for all of them; see {@link #getMaxSearchCommitTimestamp}
 * @param participants the ids of all participating partitions, ascending
 * @param encodedMutations the list of mutations. Under a schema with a change feed, a {@link CommitOrigin} follows it
 * @param encodedConditions the list of read conditions. From {@code FeatureVersion.SEARCH_VALIDATION} on, a list of search conditions may follow it
 */
public record PrepareRecord(
        TransactionKey key,
        long startTimestamp,
        long schemaVersion,
        int recoveryDelayMillis,
        int[] participants,
        byte[] encodedMutations,
        byte[] encodedConditions) {
    public static final Codec<PrepareRecord> CODEC = Codec.of(PrepareRecord::writeRecord, PrepareRecord::readRecord);
    public static final Codec<List<Mutation>> MUTATIONS_CODEC = Codecs.forList(Codecs.forType(Mutation.class));
    public static final Codec<List<ReadCondition>> CONDITIONS_CODEC =
            Codecs.forList(Codecs.forType(ReadCondition.class));

    public static final Codec<List<SearchCondition>> SEARCHES_CODEC =
            Codecs.forList(Codecs.forType(SearchCondition.class));

    /** A transaction with so few mutations may write a single element, and so cannot be split. */
    static final int MAX_ELEMENT_MUTATION_COUNT = 4;

    private static final int MAX_BYTES = 64 << 20;

    /** Leaves room, within the 128 MiB of one message, for the other commands of the log entry. */
    private static final int MAX_ELEMENT_BYTES = 120 << 20;

    private static final long RECOVERY_DELAYS_PER_SEARCH_LOCK = 4;
    private static final int MAX_INLINE_DECODE_BYTES = 32 << 10;

    /**
     * Returns why a participant cannot log {@code byteCount} encoded bytes with {@code mutationCount} mutations, or null.
     */
    public static @Nullable String findSizeViolation(long byteCount, int mutationCount) {
        int maxBytes = mutationCount <= MAX_ELEMENT_MUTATION_COUNT ? MAX_ELEMENT_BYTES : MAX_BYTES;
        return byteCount <= maxBytes
                ? null
                : "cannot log the transaction's prepareBytes=%d, ids and read keys included, above maxPrepareBytes=%d; split it"
                        .formatted(byteCount, maxBytes);
    }

    /**
     * Returns the highest timestamp at which the transaction may commit if it has a search. A write above it need not wait for the
     * outcome, which a partition without a majority could delay without a limit.
     */
    public long getMaxSearchCommitTimestamp() {
        return key.attemptTimestamp() + Timestamps.fromMillis(RECOVERY_DELAYS_PER_SEARCH_LOCK * recoveryDelayMillis);
    }

    /** Returns whether the prepare entry itself commits the transaction. */
    public boolean hasSingleParticipant() {
        return participants.length == 1;
    }

    public List<Mutation> decodeMutations() {
        return MUTATIONS_CODEC.fromBytes(encodedMutations);
    }

    /** What the participant validates and locks. */
    public record Conditions(List<ReadCondition> reads, List<SearchCondition> searches) {}

    public Conditions decodeConditions() {
        ByteReader reader = new ByteReader(encodedConditions);
        List<ReadCondition> reads = CONDITIONS_CODEC.decode(reader);
        return new Conditions(reads, reader.hasRemaining() ? SEARCHES_CODEC.decode(reader) : List.of());
    }

    /** Returns whether decoding takes too long for an event loop. */
    public boolean isSlowToDecode() {
        return getByteCount() > MAX_INLINE_DECODE_BYTES;
    }

    public int getMutationCount() {
        return new ByteReader(encodedMutations).readCount();
    }

    public int getConditionCount() {
        return new ByteReader(encodedConditions).readCount();
    }

    public int getByteCount() {
        return encodedMutations.length + encodedConditions.length;
    }

    private static void writeRecord(ByteWriter writer, PrepareRecord record) {
        TransactionKey.CODEC.encode(writer, record.key);
        writer.writeVarLong(record.key.attemptTimestamp() - record.startTimestamp);
        writer.writeVarLong(record.schemaVersion);
        writer.writeVarInt(record.recoveryDelayMillis);
        writer.writeVarInt(record.participants.length);
        for (int participant : record.participants) {
            writer.writeVarInt(participant);
        }
        writer.writeBytes(record.encodedMutations);
        writer.writeBytes(record.encodedConditions);
    }

    private static PrepareRecord readRecord(ByteReader reader) {
        TransactionKey key = TransactionKey.CODEC.decode(reader);
        long startTimestamp = key.attemptTimestamp() - reader.readVarLong();
        long schemaVersion = reader.readVarLong();
        int recoveryDelayMillis = reader.readVarInt();
        int[] participants = new int[reader.readCount()];
        for (int i = 0; i < participants.length; i++) {
            participants[i] = reader.readVarInt();
        }
        return new PrepareRecord(
                key,
                startTimestamp,
                schemaVersion,
                recoveryDelayMillis,
                participants,
                reader.readBytes(),
                reader.readBytes());
    }
}
