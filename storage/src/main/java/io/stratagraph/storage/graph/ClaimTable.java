package io.stratagraph.storage.graph;

import io.stratagraph.model.StratagraphException;
import io.stratagraph.model.codec.ByteReader;
import io.stratagraph.model.codec.ByteWriter;
import io.stratagraph.model.graph.ClaimKey;
import io.stratagraph.model.graph.Mutation;
import io.stratagraph.model.schema.Schema;
import io.stratagraph.runtime.cache.Slice;
import io.stratagraph.storage.format.KeyLayout;
import io.stratagraph.storage.format.KeySpace;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes, reads and expires the claims of one partition. A stored value is the expiry timestamp and the claim's value.
 *
 * <p>Invariant: a {@link KeySpace#CLAIM_EXPIRY} key exists exactly for each stored claim whose expiry is not 0.
 */
final class ClaimTable {

    private final VersionedStore store;
    private final KeyLayout layout;
    private final ClaimExpiryQueue expiryQueue;
    private Schema schema = Schema.EMPTY;

    ClaimTable(VersionedStore store, KeyLayout layout, ClaimExpiryQueue expiryQueue) {
        this.store = store;
        this.layout = layout;
        this.expiryQueue = expiryQueue;
    }

    void setSchema(Schema newSchema) {
        schema = newSchema;
    }

    boolean belongsToDroppedIndex(ClaimKey claim) {
        return schema.hasDroppedIndex(claim.getIndexId());
    }

    void put(Mutation.PutClaim claim, long timestamp) {
        ByteWriter value = new ByteWriter();
        value.writeVarLong(claim.expiryTimestamp());
        value.writeRaw(claim.value());
        if (claim.isKnownFree()) {
            store.write(layout.getClaimKey(claim.key()), timestamp, null, value.toByteArray(), null);
        } else {
            replace(claim.key(), timestamp, value.toByteArray());
        }
        expiryQueue.update(claim.key(), claim.expiryTimestamp(), true);
    }

    void remove(ClaimKey claim, long timestamp) {
        replace(claim, timestamp, null);
    }

    boolean hasChangedSince(ClaimKey claim, long timestamp) {
        return store.hasChangeAfter(layout.getClaimKey(claim), VersionedStore.ALL_LABELS, timestamp, change -> true);
    }

    KeyReader createReader() {
        return new KeyReader(KeySpace.CLAIM) {
            @Override
            Outcome writeResult(ProbedUnits units, int key, long timestamp, ReadProgress progress, ByteWriter output) {
                checkMaintained(ClaimKey.CODEC.decode(units.getOwner(key).newReader()));
                Slice stored = units.findUnit(UnitKind.VALUE, key, progress);
                if (stored == null) {
                    return Outcome.NEEDS_LOAD;
                }
                if (units.mayHaveChangeAfter(key, timestamp)) {
                    stored = store.undoValue(units.createUnitKey(key), stored, timestamp);
                }
                if (stored == null) {
                    return Outcome.NEEDS_SCAN;
                }
                writeValue(stored, output);
                return Outcome.WRITTEN;
            }

            @Override
            Function<StoreView, byte[]> createScan(ProbedUnits units, int key, long timestamp, ReadProgress progress) {
                byte[] claimKey = units.createUnitKey(key);
                return view -> {
                    ByteWriter output = new ByteWriter();
                    writeValue(Slice.of(view.getValue(claimKey)), output);
                    return output.toByteArray();
                };
            }
        };
    }

    /** Removes a bounded number of the claims that expire below {@code timestamp}, from all snapshots. */
    void expire(long timestamp) {
        expiryQueue.removeExpired(timestamp).forEach(claim -> store.writeUnversioned(layout.getClaimKey(claim), null));
    }

    /** Refuses a claim that writes no longer maintain, whose reader has a stale schema. */
    private void checkMaintained(ClaimKey claim) {
        if (belongsToDroppedIndex(claim)) {
            throw StratagraphException.retryable("The unique index with id=%d is not in schemaVersion=%d"
                    .formatted(claim.getIndexId(), schema.version()));
        }
    }

    private void replace(ClaimKey claim, long timestamp, byte @Nullable [] after) {
        byte[] key = layout.getClaimKey(claim);
        Slice stored = store.getNewestValue(Slice.of(key));
        byte[] before = stored.isEmpty() ? null : stored.toSharedArray();
        if (before != null) {
            expiryQueue.update(claim, new ByteReader(before).readVarLong(), false);
        }
        store.write(key, timestamp, before, after, null);
    }

    private static void writeValue(Slice stored, ByteWriter output) {
        ByteReader reader = stored.newReader();
        if (reader.hasRemaining()) {
            reader.readVarLong();
        }
        output.writeBytes(reader.readRaw(reader.getRemaining()));
    }
}
