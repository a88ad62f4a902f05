package io.stratagraph.transaction;

import io.stratagraph.model.codec.Codec;
import io.stratagraph.model.codec.typed.Codecs;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The claim that holds the digest of a backup while its restore is unfinished. */
public record RestoreMarker(GraphTransaction transaction) {
    private static final ClaimKey KEY = ClaimKey.forRestoreMarker();
    private static final Codec<String> CODEC = Codecs.forType(String.class).withFormatVersion("restore marker", 1);

    /** Returns the empty string if no restore is unfinished. The commit validates the read. */
    public CompletableFuture<String> readDigest() {
        return transaction
                .getWriteState()
                .readClaims(List.of(KEY))
                .thenApply(values -> values.getFirst().length == 0 ? "" : CODEC.fromBytes(values.getFirst()));
    }

    /** The empty string ends the restore. */
    public void writeDigest(String digest) {
        transaction.getWriteState().writes().addExplicitMutation(new Mutation.PutClaim(KEY, CODEC.toBytes(digest), 0));
    }
}
