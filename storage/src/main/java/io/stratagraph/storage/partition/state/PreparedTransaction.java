package io.stratagraph.storage.partition.state;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.protocol.transaction.PrepareRecord;
import io.stratagraph.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A prepare record with the lowest commit timestamp that its leader accepted. */
public final class PreparedTransaction {
    public static final Codec<PreparedTransaction> CODEC = Codec.of(
            (writer, transaction) -> {
                PrepareRecord.CODEC.encode(writer, transaction.record);
                writer.writeVarLong(transaction.minCommitTimestamp - transaction.record.startTimestamp());
            },
            reader -> {
                PrepareRecord record = PrepareRecord.CODEC.decode(reader);
                return new PreparedTransaction(record, record.startTimestamp() + reader.readVarLong(), null);
            });

    private final PrepareRecord record;
    private final long minCommitTimestamp;
    private @Nullable List<Mutation> mutations;

    /** {@code mutations} are those of {@code record}, if the caller has decoded them. */
    public PreparedTransaction(PrepareRecord record, long minCommitTimestamp, @Nullable List<Mutation> mutations) {
        this.record = record;
        this.minCommitTimestamp = minCommitTimestamp;
        this.mutations = mutations;
    }

    public PrepareRecord getRecord() {
        return record;
    }

    public long getId() {
        return record.key().id();
    }

    public long getMinCommitTimestamp() {
        return minCommitTimestamp;
    }

    boolean isDecoded() {
        return mutations != null;
    }

    CompletableFuture<Void> decodeInBackground(EventLoop loop) {
        return loop.runInBackground(record::decodeMutations).thenAccept(decoded -> mutations = decoded);
    }

    public List<Mutation> getMutations() {
        if (mutations == null) {
            mutations = record.decodeMutations();
        }
        return mutations;
    }
}
